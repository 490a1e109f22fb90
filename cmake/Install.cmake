# What `cmake --install` and `cpack` deliver.
include(CMakePackageConfigHelpers)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/wharf)
install(TARGETS wharf_static wharf_shared EXPORT wharf-targets
        ARCHIVE COMPONENT development LIBRARY COMPONENT library NAMELINK_COMPONENT development)
# CMake strips no archive, and nearly all of this one is debugging information.
cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_LIBDIR BASE_DIRECTORY "\${CMAKE_INSTALL_PREFIX}" OUTPUT_VARIABLE libraries)
install(CODE "if(CMAKE_INSTALL_DO_STRIP)
                execute_process(COMMAND \"${CMAKE_STRIP}\" --strip-debug \"\$ENV{DESTDIR}${libraries}/libwharf.a\"
                                COMMAND_ERROR_IS_FATAL ANY)
              endif()" COMPONENT development)
install(DIRECTORY include/wharf TYPE INCLUDE COMPONENT development)
install(DIRECTORY bindings/go/ DESTINATION ${CMAKE_INSTALL_DATADIR}/gocode/src/wharfdb COMPONENT development
        PATTERN *_test.go EXCLUDE)
install(FILES LICENSE CHANGELOG.md TYPE DOC)

install(EXPORT wharf-targets NAMESPACE wharf:: DESTINATION ${config_directory} COMPONENT development)
write_basic_package_version_file(wharf-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/wharf-config.cmake ${PROJECT_BINARY_DIR}/wharf-config-version.cmake
        DESTINATION ${config_directory} COMPONENT development)

# Paths are relative to the .pc file, because the prefix may be chosen as late as `cmake --install`.
file(RELATIVE_PATH includes_from_libraries ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/wharf.pc.in wharf.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/wharf.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT development)

# In a folder that the loader does not search, so it never displaces the real library. Programs that were linked with
# LMDB's own build ask for plain liblmdb.so, so that name is no mere link for developers.
if(TARGET wharf_lmdb)
  install(TARGETS wharf_lmdb LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR}/wharf/lmdb COMPONENT lmdb)
endif()

if(TARGET wharf_sqlite)
  install(TARGETS wharf_sqlite LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR}/wharf/sqlite COMPONENT sqlite)
endif()

if(TARGET wharf_sqlite_rows)
  set(rows_folder ${CMAKE_INSTALL_LIBDIR}/wharf/sqlite/rows)
  install(TARGETS wharf_sqlite_rows wharf_sqlite_rows_static LIBRARY DESTINATION ${rows_folder} COMPONENT sql
          ARCHIVE DESTINATION ${rows_folder} COMPONENT sql)
  install(PROGRAMS bindings/sqlite_rows/build-better-sqlite3 DESTINATION ${rows_folder} COMPONENT sql)
endif()

# The units name programs in /usr/bin, so they suit only the packages.
function(install_units target component)
  if(TARGET ${target})
    list(TRANSFORM ARGN PREPEND cmake/systemd/)
    install(FILES ${ARGN} DESTINATION lib/systemd/system COMPONENT ${component} EXCLUDE_FROM_ALL)
  endif()
endfunction()
install_units(wharf-command Unspecified wharf-backup@.service wharf-backup@.timer)
install_units(wharf-relay relay wharf-relay@.service)

if(PROJECT_IS_TOP_LEVEL)
  set(CPACK_GENERATOR DEB)
  set(CPACK_PACKAGE_CONTACT "The Wharf authors" CACHE STRING "The package's Maintainer field")
  set(CPACK_STRIP_FILES ON)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_SECTION database)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  set(CPACK_DEB_COMPONENT_INSTALL ON)

  function(add_package component name description)
    set(CPACK_DEBIAN_${component}_PACKAGE_NAME ${name} PARENT_SCOPE)
    set(CPACK_DEBIAN_${component}_DESCRIPTION "This package has ${description}." PARENT_SCOPE)
  endfunction()
  set(library libwharf${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
  add_package(UNSPECIFIED wharf "the wharf command")
  add_package(LIBRARY ${library} "the shared library")
  add_package(DEVELOPMENT libwharf-dev "the headers and the static library")
  add_package(SQLITE wharf-sqlite "the extension that runs SQLite's programs")
  add_package(SQL wharf-sql "the build of SQLite whose writers run side by side")
  add_package(RELAY wharf-relay "the program that keeps standbys")
  set(CPACK_DEBIAN_RELAY_PACKAGE_DEPENDS "wharf (= ${PROJECT_VERSION})")
  add_package(LMDB wharf-lmdb "the drop-in that runs LMDB's programs")
  set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
  set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
  set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS "${library} (= ${PROJECT_VERSION}), libisal-dev")
  foreach(component DEVELOPMENT LMDB) # their files were in that package
    set(CPACK_DEBIAN_${component}_PACKAGE_BREAKS "wharf (<< 0.3)")
    set(CPACK_DEBIAN_${component}_PACKAGE_REPLACES "wharf (<< 0.3)")
  endforeach()
  set(CPACK_DEBIAN_LIBRARY_PACKAGE_CONTROL_EXTRA ${PROJECT_BINARY_DIR}/triggers)
  file(WRITE ${PROJECT_BINARY_DIR}/triggers "activate-noawait ldconfig\n")
  include(CPack)
endif()
