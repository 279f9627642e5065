file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(shoal_simulation STATIC ${sources})
target_link_libraries(shoal_simulation PUBLIC shoal_simulator shoal_admin shoal_client shoal_config shoal_server
                      PRIVATE shoal_warnings)

add_executable(shoal_simulate main.cc)
target_link_libraries(shoal_simulate PRIVATE shoal_simulation shoal_warnings CLI11::CLI11)
if(NOT SHOAL_SANITIZER)
  target_link_libraries(shoal_simulate PRIVATE ${TCMALLOC_LIBRARY})
endif()

add_executable(simulation_test linearizability_checker_test.cc lock_workload_test.cc simulator_test.cc)
target_link_libraries(simulation_test PRIVATE shoal_simulation shoal_warnings GTest::gmock_main)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)

foreach(first_seed RANGE 1 301 100)
  math(EXPR last_seed "${first_seed} + 99")
  add_test(NAME Simulation.random.${first_seed} COMMAND shoal_simulate --seeds ${first_seed}..${last_seed})
endforeach()
add_test(NAME Simulation.determinism COMMAND shoal_simulate --seeds 1001..1030 --check-determinism)
add_test(NAME Simulation.corrupt-requests COMMAND shoal_simulate --scenario corrupt-requests --seeds 1..30)
add_test(NAME Simulation.directed COMMAND shoal_simulate --scenario directed --seeds 1..5)

# Each safety rule, and a scenario that fails without it.
foreach(pair
    BreakTransactionDeadlock:opposite-renames
    CheckDataEpoch:random
    CheckDirectoryLayout:random
    CheckDirectoryVersion:listing-with-rename
    CheckRetryRecord:random
    ConfirmTermBeforeRejoin:deposed-leader-and-rollback
    FenceAttach:late-attachment
    FenceChunkBeforeRead:late-buffered-write
    FenceWideningInstall:late-widening-copy
    FlushIndexBeforeSegmentDeletion:power-loss-after-reclaim
    KeepCommitDecisionUntilResolved:late-parallel-resolution
    KeepCommitDecisionUntilResolved:late-resolution
    LockAncestors:crossing-moves
    MoveIdCounter:random
    RaiseClockBeforeListing:listing-with-lagging-clock
    RebuildFromOneIndex:rebuild-under-load
    RecordAbortDecision:late-commit
    RecordAbortDecision:late-parallel-commit
    RefuseDuplicateImport:repeated-import
    StopServingAtHandoff:random
    WaitOutPreviousLeases:cut-off-reader)
  string(REPLACE ":" ";" pair ${pair})
  list(GET pair 0 rule)
  list(GET pair 1 scenario)
  add_test(NAME Simulation.without.${rule}.${scenario}
           COMMAND shoal_simulate --scenario ${scenario} --seeds 1..400 --disable-rule ${rule} --expect-failure)
endforeach()
