find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

# The dump formats stand apart so that the fuzzer can link them.
add_library(wharf_dump_formats STATIC formats/bytes.cpp formats/dump.cpp formats/json_lines.cpp formats/lines.cpp
                                      formats/lmdb_text.cpp)
target_include_directories(wharf_dump_formats PUBLIC . ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/bindings)
target_link_libraries(wharf_dump_formats PUBLIC fmt::fmt-header-only nlohmann_json::nlohmann_json)

add_executable(wharf-command environment.cpp main.cpp maintenance.cpp rows.cpp status.cpp terminal.cpp transfer.cpp
                             words.cpp)
set_target_properties(wharf-command PROPERTIES OUTPUT_NAME wharf)
target_compile_definitions(wharf-command PRIVATE WHARF_VERSION="${PROJECT_VERSION}")
target_link_libraries(wharf-command PRIVATE wharf wharf_dump_formats CLI11::CLI11)

if(WHARF_INSTALL)
  install(TARGETS wharf-command)
endif()

if(WHARF_BUILD_TESTS)
  add_library(wharf-command-faults MODULE test_faults.cpp)
  target_compile_options(wharf-command-faults PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
  target_link_options(wharf-command-faults PRIVATE -fno-sanitize=all)
  set_target_properties(wharf-command-faults PROPERTIES CXX_VISIBILITY_PRESET default)
  foreach(part rows words stops transfer endless orders peers status maintenance neighbours full still_full
               restored_and_full failing_openers)
    add_test(NAME command.${part} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/test.sh $<TARGET_FILE:wharf-command> ${part}
                                          $<TARGET_FILE:wharf-command-faults>)
    set_tests_properties(command.${part} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 300)
  endforeach()
endif()
