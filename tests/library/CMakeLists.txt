# Tests of the C API on a real cluster. They link its objects, because the fixture and libshoal.so would both
# register the protocol's messages. scripts/check-package.sh tests the shared library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(library_test ${sources})
target_link_libraries(library_test PRIVATE shoal_c_api shoal_cluster_fixture shoal_warnings GTest::gmock_main)
gtest_discover_tests(library_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES PROCESSORS 2)
