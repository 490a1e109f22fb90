find_program(WHARF_NODE node REQUIRED)
file(REAL_PATH ${WHARF_NODE} node_program)
cmake_path(GET node_program PARENT_PATH node_folder)
find_path(WHARF_NODE_HEADERS node_api.h HINTS ${node_folder}/../include PATH_SUFFIXES node REQUIRED)

set(package ${PROJECT_BINARY_DIR}/node)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(wharf_node MODULE ${sources})
embed_engine(wharf_node)
target_include_directories(wharf_node SYSTEM PRIVATE ${WHARF_NODE_HEADERS})
target_compile_definitions(wharf_node PRIVATE NAPI_VERSION=8)
set_target_properties(wharf_node PROPERTIES OUTPUT_NAME wharf PREFIX "" SUFFIX .node CXX_VISIBILITY_PRESET hidden
                                            LIBRARY_OUTPUT_DIRECTORY ${package})

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/lib lib/*)
foreach(script IN LISTS scripts)
  configure_file(lib/${script} ${package}/${script} COPYONLY)
endforeach()
