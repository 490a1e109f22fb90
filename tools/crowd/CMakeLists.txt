find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(SQLite3 REQUIRED)

add_executable(wharf-crowd main.cpp)
target_include_directories(wharf-crowd PRIVATE ../bench ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(wharf-crowd PRIVATE wharf CLI11::CLI11 fmt::fmt SQLite::SQLite3)

add_test(NAME bench.crowd_checks_its_answers
         COMMAND wharf-crowd --seconds 0.1 idle --processes 20 --newcomers 4 visits --processes 2 tenants --databases 3)
