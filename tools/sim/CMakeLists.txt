set(Boost_USE_STATIC_LIBS ON)
find_package(Boost REQUIRED COMPONENTS context)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# Once now, so that clang-tidy finds it before any build, and again whenever the engine changes.
set(hook_names ${CMAKE_CURRENT_BINARY_DIR}/hook_names.h)
set(list_hooks ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR}/src -DOUTPUT=${hook_names}
               -P ${CMAKE_CURRENT_SOURCE_DIR}/hook_names.cmake)
execute_process(COMMAND ${list_hooks} COMMAND_ERROR_IS_FATAL ANY)
add_custom_command(OUTPUT ${hook_names} COMMAND ${list_hooks} DEPENDS wharf_simulated hook_names.cmake)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(wharf-sim ${sources} ${hook_names})
target_include_directories(wharf-sim PRIVATE . ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(wharf-sim PRIVATE wharf_simulated Boost::context CLI11::CLI11 nlohmann_json::nlohmann_json)
if(WHARF_SANITIZE)
  target_compile_definitions(wharf-sim PRIVATE WHARF_SANITIZED)
else()
  # So that the program can be copied to machines that have only libisal.
  target_link_options(wharf-sim PRIVATE -static-libstdc++ -static-libgcc)
endif()
