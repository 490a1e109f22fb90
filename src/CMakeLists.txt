find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)

# Each layer depends only on those before it.
set(engine_sources)
foreach(layer base shared log pager tree txn api)
  file(GLOB sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  list(APPEND engine_sources ${sources})
endforeach()
file(GLOB linux_sources CONFIGURE_DEPENDS platform/linux/*.cpp)
file(GLOB hook_sources CONFIGURE_DEPENDS platform/instrumented/*.cpp)

function(add_engine name)
  add_library(${name} STATIC ${engine_sources} ${ARGN})
  target_include_directories(${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                            $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_compile_features(${name} PUBLIC cxx_std_20)
  target_link_libraries(${name} PUBLIC PkgConfig::isal Threads::Threads)
  set_target_properties(${name} PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    target_compile_options(${name} PUBLIC -mcx16) # the 16-byte compare-and-swap
  endif()
endfunction()

add_engine(wharf ${linux_sources})
add_library(wharf::wharf ALIAS wharf)

if(WHARF_BUILD_TESTS)
  # Real processes that can be stopped at a named step, or given a planted bug.
  add_engine(wharf_instrumented ${linux_sources} ${hook_sources})
  target_compile_definitions(wharf_instrumented PUBLIC WHARF_HOOKS)

  # No platform layer: the simulator supplies it.
  add_engine(wharf_simulated)
  target_compile_definitions(wharf_simulated PUBLIC WHARF_HOOKS WHARF_SIMULATED)
endif()
