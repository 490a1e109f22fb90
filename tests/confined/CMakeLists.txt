# The shipped programs inside a container. The sanitizers need more memory than it has, and calls that it forbids.
if(WHARF_SANITIZE)
  return()
endif()

add_executable(with-call-filter with_call_filter.cpp)
target_include_directories(with-call-filter PRIVATE ..)

file(STRINGS cases.sh cases REGEX "^case_[a-z_]+\\(\\)")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cases.sh)
list(TRANSFORM cases REPLACE "^case_([a-z_]+).*" "\\1")
foreach(case IN LISTS cases)
  add_test(NAME confined.${case} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/cases.sh ${PROJECT_BINARY_DIR} ${case})
  set_tests_properties(confined.${case} PROPERTIES TIMEOUT 300 SKIP_RETURN_CODE 77)
endforeach()
