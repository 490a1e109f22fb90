find_package(CLI11 REQUIRED)

add_executable(wharf-wake-time main.cpp)
target_include_directories(wharf-wake-time PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(wharf-wake-time PRIVATE wharf CLI11::CLI11)
