find_package(GTest REQUIRED GLOBAL)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# The property PROCESSORS counts half cores (run_tests in scripts/lib/common.sh).
# `scripts/test.sh --quick` leaves out the tests whose label ends in "slow".

# The simulated event loop, disk, index and network.
file(GLOB simulator_sources CONFIGURE_DEPENDS simulator/*.cc)
add_library(shoal_simulator STATIC ${simulator_sources})
target_include_directories(shoal_simulator PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(shoal_simulator PUBLIC shoal_rpc shoal_storage PRIVATE shoal_warnings)

# unit/MODULE/*.cc becomes the executable MODULE_unit_test, whose tests have the label unit-MODULE.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${unit_directories})
  get_filename_component(module ${directory} NAME)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  add_executable(${module}_unit_test ${sources})
  target_link_libraries(${module}_unit_test PRIVATE shoal_${module} shoal_simulator shoal_warnings
                        GTest::gmock_main rapidcheck)
  gtest_discover_tests(${module}_unit_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS unit-${module})
endforeach()

# The transport's tests again, on socket threads. The excluded ones require exact read boundaries, a send queue that is
# empty after each loop iteration, or an answer within 100 ms.
set(single_thread_tests *SuggestsAnotherWireVersion:*WhileRequestsAreUnanswered:*MistakenForSilence:*.SilentConnection*)
foreach(usage 0 0.5)
  gtest_discover_tests(rpc_unit_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_SUFFIX /min_core_usage=${usage}
                       TEST_FILTER "TcpTransportTest.*:CredentialChangeTest.*-${single_thread_tests}"
                       PROPERTIES LABELS unit-rpc ENVIRONMENT SHOAL_TEST_MIN_CORE_USAGE=${usage})
endforeach()

# A sanitizer's runtime must be the first library that is loaded.
if(NOT SHOAL_SANITIZER)
  add_test(NAME WakeupTimerFiresUnderLibfaketime
           COMMAND env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME=+1y
                   FAKETIME_DONT_FAKE_MONOTONIC=1 $<TARGET_FILE:runtime_unit_test> --gtest_filter=WakeupTimerTest.*)
  set_tests_properties(WakeupTimerFiresUnderLibfaketime PROPERTIES LABELS unit-runtime
                       FAIL_REGULAR_EXPRESSION "cannot be preloaded;Running 0 tests")
endif()

# Every other suite has its own CMakeLists.txt.
file(GLOB suite_files CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite_file ${suite_files})
  get_filename_component(directory ${suite_file} DIRECTORY)
  add_subdirectory(${directory})
endforeach()

# The control plane and the client are tested on whole simulated clusters.
target_link_libraries(config_unit_test PRIVATE shoal_simulation)
target_link_libraries(client_unit_test PRIVATE shoal_simulation)
target_link_libraries(admin_unit_test PRIVATE shoal_node)

foreach(module client migration namespace server)
  target_link_libraries(${module}_unit_test PRIVATE shoal_test_set)
endforeach()
