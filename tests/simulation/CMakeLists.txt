file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(shoal_simulation STATIC ${sources})
target_link_libraries(shoal_simulation PUBLIC shoal_simulator shoal_admin shoal_client shoal_config shoal_server
                      PRIVATE shoal_warnings)

add_executable(shoal_simulate main.cc)
target_link_libraries(shoal_simulate PRIVATE shoal_simulation shoal_warnings CLI11::CLI11)

add_executable(simulation_test linearizability_checker_test.cc simulator_test.cc)
target_link_libraries(simulation_test PRIVATE shoal_simulation shoal_warnings GTest::gmock_main)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
