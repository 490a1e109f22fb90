# Nothing here is installed, or linked into the library (docs/standbys-internals.md).
file(GLOB protocol_sources CONFIGURE_DEPENDS protocol/*.cpp)
add_library(wharf_cluster_protocol STATIC ${protocol_sources})
target_include_directories(wharf_cluster_protocol PUBLIC .)

find_package(CURL 7.66 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
file(GLOB net_sources CONFIGURE_DEPENDS net/*.cpp)
add_library(wharf_cluster_net STATIC ${net_sources})
target_link_libraries(wharf_cluster_net PUBLIC wharf_cluster_protocol CURL::libcurl OpenSSL::SSL
                                        PRIVATE nlohmann_json::nlohmann_json)
