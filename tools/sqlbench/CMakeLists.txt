if(NOT TARGET wharf_sqlite)
  return()
endif()
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(SQLite3 REQUIRED)

add_executable(wharf-sqlbench main.cpp crowd.cpp port.cpp)
target_include_directories(wharf-sqlbench PRIVATE ../bench ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(wharf-sqlbench PRIVATE WHARF_EXTENSION="$<TARGET_FILE:wharf_sqlite>")
target_link_libraries(wharf-sqlbench PRIVATE CLI11::CLI11 fmt::fmt SQLite::SQLite3)
add_dependencies(wharf-sqlbench wharf_sqlite)

add_test(NAME sqlite.benchmark_checks_its_answers
         COMMAND wharf-sqlbench --rows 2000 --seconds 0.05 --processes 4 --rounds 1)
set_tests_properties(sqlite.benchmark_checks_its_answers PROPERTIES TIMEOUT 300)
