find_package(SQLite3 3.39 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(wharf_sqlite MODULE ${sources} ../common/at_exit.cpp ../common/allocator_probe.cpp)
embed_engine(wharf_sqlite)
target_link_libraries(wharf_sqlite PRIVATE ${CMAKE_DL_LIBS})
target_include_directories(wharf_sqlite SYSTEM PRIVATE ${SQLite3_INCLUDE_DIRS})
target_compile_definitions(wharf_sqlite PRIVATE WHARF_VERSION="${PROJECT_VERSION}")
set_target_properties(wharf_sqlite PROPERTIES OUTPUT_NAME wharf PREFIX "" CXX_VISIBILITY_PRESET hidden
                                              LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/sqlite)
