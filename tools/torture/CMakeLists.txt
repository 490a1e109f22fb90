find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB driver_sources CONFIGURE_DEPENDS driver/*.cpp)
add_executable(wharf-torture ${driver_sources})
target_include_directories(wharf-torture PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(wharf-torture PRIVATE wharf_instrumented)

# The checker is given neither the engine nor its headers.
file(GLOB checker_sources CONFIGURE_DEPENDS checker/*.cpp)
add_executable(wharf-torture-check ${checker_sources})
target_link_libraries(wharf-torture-check PRIVATE nlohmann_json::nlohmann_json)
add_dependencies(wharf-torture wharf-torture-check)

foreach(program wharf-torture wharf-torture-check)
  target_include_directories(${program} PRIVATE .)
  target_link_libraries(${program} PRIVATE CLI11::CLI11 fmt::fmt-header-only)
  if(NOT WHARF_SANITIZE) # so that a copy runs on a bare test machine
    target_link_options(${program} PRIVATE -static-libstdc++ -static-libgcc)
  endif()
endforeach()

foreach(case default_geometry tiny_geometry resumes_and_merges catches_stale_cache catches_lost_writes
             catches_doctored_records)
  add_test(NAME torture.${case} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/test.sh $<TARGET_FILE_DIR:wharf-torture> ${case})
  set_tests_properties(torture.${case} PROPERTIES TIMEOUT 300 PROCESSORS 2)
endforeach()
