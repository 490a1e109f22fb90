# The tests compare with Debian's python3-lmdb, so they default to the interpreter that it is built for.
if(WHARF_BUILD_TESTS AND NOT Python3_EXECUTABLE AND EXISTS /usr/bin/python3)
  set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter to build the Python package for")
endif()
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter Development.Module)

set(package ${PROJECT_BINARY_DIR}/python/wharf)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
Python3_add_library(wharf_python MODULE WITH_SOABI ${sources})
embed_engine(wharf_python)
target_link_options(wharf_python PRIVATE LINKER:--wrap=pread) # see disk_waits.h
target_compile_definitions(wharf_python PRIVATE WHARF_VERSION="${PROJECT_VERSION}")
set_target_properties(wharf_python PROPERTIES OUTPUT_NAME _wharf LIBRARY_OUTPUT_DIRECTORY ${package}
                                              CXX_VISIBILITY_PRESET hidden)

foreach(file __init__.py _feed.py _loose_ends.py _reach.py _started_work.py _threads.py _wharf.pyi aio.py py.typed)
  configure_file(wharf/${file} ${package}/${file} COPYONLY)
endforeach()
file(CREATE_LINK ../../sqlite ${package}/sqlite-extension SYMBOLIC)
