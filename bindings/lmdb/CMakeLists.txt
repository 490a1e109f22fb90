find_path(lmdb_include_directory lmdb.h)
if(NOT lmdb_include_directory)
  message(STATUS "The drop-in for LMDB is left out: lmdb.h was not found")
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(wharf_lmdb SHARED ${sources} ../common/at_exit.cpp ../common/allocator_probe.cpp)
embed_engine(wharf_lmdb)
target_link_libraries(wharf_lmdb PRIVATE ${CMAKE_DL_LIBS})
target_include_directories(wharf_lmdb SYSTEM PUBLIC ${lmdb_include_directory})
target_compile_definitions(wharf_lmdb PRIVATE WHARF_VERSION="${PROJECT_VERSION}")
# Programs built on Debian ask for liblmdb.so.0, and those built on Red Hat for liblmdb.so.0.0.0. This makes both names.
set_target_properties(wharf_lmdb PROPERTIES OUTPUT_NAME lmdb SOVERSION 0 VERSION 0.0.0 CXX_VISIBILITY_PRESET hidden
                                            LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lmdb)
