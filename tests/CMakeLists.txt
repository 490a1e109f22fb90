find_package(GTest REQUIRED)
include(GoogleTest)

# Each folder is one test program, linked with the instrumented engine and with support/.
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
foreach(suite platform store pager tree api processes operations)
  file(GLOB sources CONFIGURE_DEPENDS ${suite}/*.cpp)
  if(sources)
    add_executable(${suite}-tests ${sources} ${support_sources})
    target_include_directories(${suite}-tests PRIVATE .)
    target_link_libraries(${suite}-tests PRIVATE wharf_instrumented GTest::gtest_main GTest::gmock)
    gtest_discover_tests(${suite}-tests TEST_PREFIX ${suite}. DISCOVERY_MODE PRE_TEST
                         PROPERTIES TIMEOUT 300 LABELS gtest)
  endif()
endforeach()
target_sources(store-tests PRIVATE api/fixture.cpp)
target_sources(operations-tests PRIVATE api/fixture.cpp)
target_sources(platform-tests PRIVATE api/fixture.cpp operations/fixture.cpp)
add_subdirectory(fixtures)
