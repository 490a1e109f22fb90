if(NOT TARGET wharf_lmdb OR NOT TARGET wharf_python)
  return()
endif()

# Linked with the real LMDB. LD_LIBRARY_PATH puts the drop-in in its place.
find_library(real_lmdb_library lmdb REQUIRED)
add_executable(wharf-interface-speed speed.cpp)
target_link_libraries(wharf-interface-speed PRIVATE wharf::shared ${real_lmdb_library})

if(NOT WHARF_SANITIZE)
  set(python ${Python3_EXECUTABLE} -B)
  add_test(NAME interfaces.speeds_are_measured
           COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/speed.py ${PROJECT_BINARY_DIR} --rounds 1 --megabytes 2)
  add_test(NAME interfaces.python_gateway_gives_right_answers
           COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/gateway.py --processes 6 --seconds 1 --scale 0.005)
  set_tests_properties(interfaces.speeds_are_measured interfaces.python_gateway_gives_right_answers
                       PROPERTIES TIMEOUT 300 ENVIRONMENT PYTHONPATH=${PROJECT_BINARY_DIR}/python)
endif()
