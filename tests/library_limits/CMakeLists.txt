# The C API when descriptors, threads or memory run out. A separate executable, since it replaces operator new.
add_executable(library_limits_test resource_limit_test.cc)
target_link_libraries(library_limits_test PRIVATE shoal_c_api shoal_cluster_fixture shoal_warnings GTest::gmock_main)
gtest_discover_tests(library_limits_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES PROCESSORS 2
                     ENVIRONMENT UBSAN_OPTIONS=suppressions=${CMAKE_CURRENT_SOURCE_DIR}/ubsan.supp)
