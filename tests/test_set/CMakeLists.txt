# One replica set's state machine on a map, without a log or a network.
add_library(shoal_test_set STATIC memory_store.cc request_sequence.cc test_set.cc)
target_link_libraries(shoal_test_set PUBLIC shoal_server PRIVATE shoal_warnings)
target_include_directories(shoal_test_set PUBLIC ${PROJECT_SOURCE_DIR}/tests)
