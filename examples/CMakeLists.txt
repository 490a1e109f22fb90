# Builds as part of Wharf, or on its own against an installed one: cmake -S examples -B build-examples
cmake_minimum_required(VERSION 3.22)
project(wharf_examples LANGUAGES C CXX)

if(NOT TARGET wharf::wharf)
  find_package(wharf 0.8 REQUIRED)
endif()
set(EXAMPLES_LIBRARY wharf::wharf CACHE STRING "wharf::wharf, which is static, or wharf::shared")

enable_testing()
foreach(source job_queue.cpp report.cpp counter.c)
  cmake_path(GET source STEM example)
  add_executable(example_${example} ${source})
  target_link_libraries(example_${example} PRIVATE ${EXAMPLES_LIBRARY})
  add_test(NAME examples.${example}
           COMMAND sh -c [[folder=$(mktemp -d); trap 'rm -r "$folder"' EXIT; "$0" "$folder/example.db"]]
                   $<TARGET_FILE:example_${example}>)
  set_tests_properties(examples.${example} PROPERTIES TIMEOUT 300)
endforeach()
