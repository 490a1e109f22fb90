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

# A quick share of each search. Sanitizers make runs about ten times slower.
set(sim $<TARGET_FILE:wharf-sim>)
set(mutants ${PROJECT_SOURCE_DIR}/scripts/mutants --sim ${sim} --jobs 2)
if(WHARF_SANITIZE)
  add_test(NAME sim.RandomFaultsBreakNoPromise COMMAND wharf-sim --seeds 1..200 --jobs 2)
  add_test(NAME sim.AFaultAtAnyStepBreaksNoPromise COMMAND wharf-sim --sweep all --shard 0/149 --jobs 2)
else()
  add_test(NAME sim.RandomFaultsBreakNoPromise COMMAND wharf-sim --seeds 1..1000 --jobs 2)
  add_test(NAME sim.AFaultAtAnyStepBreaksNoPromise COMMAND wharf-sim --sweep all --shard 0/29 --jobs 2)
endif()
add_test(NAME sim.RunsReplayAndShardsAddUp COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/replay_test.sh ${sim})
add_test(NAME sim.PlantedBugsAreCaught COMMAND ${mutants} --seeds 5000
         cache_survives_reset ack_read_before_durable fill_without_recheck skip_catalog_validation
         write_under_layers free_live_hidden_trees publish_unwritten skip_in_use_mark
         replay_stops_early retain_main_version retained_reused_early reuse_announced_block
         reuse_before_horizon_logged reuse_staging_before_durable skip_finishing_index skip_log_sync
         skip_main_sync skip_point_validation skip_range_validation snapshot_not_durable
         stale_private_cache target_not_durable write_announced_page)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS regressions.txt)
file(STRINGS regressions.txt regressions REGEX "^[^#]")
foreach(row IN LISTS regressions)
  string(REPLACE " " ";" row "${row}")
  list(POP_FRONT row name bug focus seed)
  if(WHARF_SANITIZE)
    add_test(NAME sim.regression.${name} COMMAND wharf-sim --focus ${focus} --seeds ${seed})
  else()
    add_test(NAME sim.regression.${name} COMMAND ${mutants} --focus ${focus} --from ${seed} ${bug})
  endif()
endforeach()
