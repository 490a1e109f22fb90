# What `cmake --install` and `cpack` deliver.
include(CMakePackageConfigHelpers)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/wharf)
install(TARGETS wharf_static wharf_shared EXPORT wharf-targets)
install(DIRECTORY include/wharf TYPE INCLUDE)
install(FILES LICENSE CHANGELOG.md TYPE DOC)

install(EXPORT wharf-targets NAMESPACE wharf:: DESTINATION ${config_directory})
write_basic_package_version_file(wharf-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/wharf-config.cmake ${PROJECT_BINARY_DIR}/wharf-config-version.cmake
        DESTINATION ${config_directory})

# Paths are relative to the .pc file, because the prefix may be chosen as late as `cmake --install`.
file(RELATIVE_PATH includes_from_libraries ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/wharf.pc.in wharf.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/wharf.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# In a folder that the loader does not search, so it never displaces the real library.
if(TARGET wharf_lmdb)
  install(TARGETS wharf_lmdb LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR}/wharf/lmdb NAMELINK_SKIP)
endif()

if(TARGET wharf_sqlite)
  install(TARGETS wharf_sqlite LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR}/wharf/sqlite)
endif()

if(PROJECT_IS_TOP_LEVEL)
  set(CPACK_GENERATOR DEB)
  set(CPACK_PACKAGE_CONTACT "The Wharf authors" CACHE STRING "The package's Maintainer field")
  set(CPACK_STRIP_FILES ON)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_SECTION database)
  set(CPACK_DEBIAN_PACKAGE_DEPENDS libisal-dev)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_BINARY_DIR}/triggers)
  file(WRITE ${PROJECT_BINARY_DIR}/triggers "activate-noawait ldconfig\n")
  include(CPack)
endif()
