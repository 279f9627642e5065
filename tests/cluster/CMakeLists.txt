# Tests that drive the shoal executable and real server processes.
add_library(shoal_cluster_fixture STATIC command_runner.cc local_cluster.cc metrics_client.cc test_client.cc)
target_compile_definitions(shoal_cluster_fixture PRIVATE SHOAL_EXECUTABLE="$<TARGET_FILE:shoal>"
                           SHOAL_MONITORING_DIRECTORY="${PROJECT_SOURCE_DIR}/packaging/monitoring")
target_include_directories(shoal_cluster_fixture PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(shoal_cluster_fixture PUBLIC shoal_client shoal_settings nlohmann_json::nlohmann_json
                      GTest::gmock PRIVATE shoal_warnings)
add_dependencies(shoal_cluster_fixture shoal)

file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
add_executable(cluster_test ${sources})
target_link_libraries(cluster_test PRIVATE shoal_cluster_fixture shoal_node shoal_storage shoal_warnings
                      GTest::gmock_main)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES PROCESSORS 2)
