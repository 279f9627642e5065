# Opens the data directories of earlier releases. scripts/write-format-fixture.sh writes one.
# Also replays their logs, which scripts/write-log-fixture.sh writes.
add_executable(compatibility_test directory_owner_test.cc format_test.cc log_replay_test.cc)
target_compile_definitions(compatibility_test PRIVATE SHOAL_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures"
                           SHOAL_LOG_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/logs")
target_link_libraries(compatibility_test PRIVATE shoal_cluster_fixture shoal_server shoal_warnings GTest::gmock_main)
gtest_discover_tests(compatibility_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                     PROPERTIES PROCESSORS 2 RESOURCE_LOCK fixture_addresses)
