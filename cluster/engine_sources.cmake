# The protocol's Engine on a real database. These use the system only through src/platform, so the simulator runs them too.
set(cluster_engine_sources copy_server.cpp glance.cpp lagging_host.cpp landmarks.cpp log_end_note.cpp
                           outgoing_copy.cpp background_check.cpp real_engine.cpp record_file.cpp
                           applier_thread.cpp real_forwarding.cpp)
list(TRANSFORM cluster_engine_sources PREPEND ${CMAKE_CURRENT_LIST_DIR}/host/)
