# Defines wharf::wharf, the static library, and wharf::shared.
include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(PkgConfig)
pkg_check_modules(isal REQUIRED QUIET IMPORTED_TARGET libisal)
include(${CMAKE_CURRENT_LIST_DIR}/wharf-targets.cmake)
