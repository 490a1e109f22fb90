cmake_minimum_required(VERSION 3.22)
project(wharf VERSION 0.3.0 LANGUAGES C CXX
        DESCRIPTION "An embedded, ordered, transactional key-value store shared by many processes")

# A project that includes this one gets the libraries and nothing else.
option(WHARF_BUILD_TESTS "Build the tests, the examples, the simulator and the benchmarks" ${PROJECT_IS_TOP_LEVEL})
option(WHARF_BUILD_COMMAND "Build the wharf command" ${PROJECT_IS_TOP_LEVEL})
option(WHARF_BUILD_PYTHON "Build the Python package, in python/" ${WHARF_BUILD_TESTS})
option(WHARF_BUILD_LMDB "Build the drop-in for LMDB, in lmdb/" ${WHARF_BUILD_TESTS})
option(WHARF_BUILD_SQLITE "Build the extension for SQLite, in sqlite/" ${PROJECT_IS_TOP_LEVEL})
option(WHARF_INSTALL "Add install and packaging rules" ${PROJECT_IS_TOP_LEVEL})
# These find memory errors and races, and are off because they make everything several times slower. scripts/test
# turns each on in a folder of its own; they cannot be combined (journal/bugs.md lists what they found).
option(WHARF_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(WHARF_SANITIZE_THREADS "Build with ThreadSanitizer" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
if(PROJECT_IS_TOP_LEVEL)
  if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE RelWithDebInfo CACHE STRING "" FORCE)
  endif()
  set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endif()

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
if(WHARF_SANITIZE)
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=address,undefined)
elseif(WHARF_SANITIZE_THREADS)
  # GCC warns that it does not model fences. The only ones are around copies that it is told to ignore.
  add_compile_options(-fsanitize=thread $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  add_link_options(-fsanitize=thread)
endif()

include(GNUInstallDirs)
add_subdirectory(src)
if(WHARF_SANITIZE OR WHARF_SANITIZE_THREADS)
  add_compile_options(-Og) # outside the engine, optimizing takes longer than it saves
endif()
add_subdirectory(bindings)

if(WHARF_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(examples)
  if(WHARF_SANITIZE)
    foreach(example job_queue report) # they fork beside a thread
      target_sources(example_${example} PRIVATE tests/support/sanitizer_fork.cpp)
    endforeach()
  endif()
  add_subdirectory(tests/bindings)
  add_subdirectory(tests/packaging)
  file(GLOB tool_lists CONFIGURE_DEPENDS tools/*/CMakeLists.txt)
elseif(WHARF_BUILD_COMMAND)
  file(GLOB tool_lists tools/cli/CMakeLists.txt)
else()
  set(tool_lists)
endif()
foreach(list IN LISTS tool_lists)
  cmake_path(GET list PARENT_PATH tool)
  add_subdirectory(${tool})
endforeach()

if(WHARF_INSTALL)
  include(cmake/Install.cmake)
endif()
