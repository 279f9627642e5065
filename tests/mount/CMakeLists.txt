# Tests that make system calls on two mounts of a real cluster. They are skipped without /dev/fuse.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(mount_test ${sources})
target_link_libraries(mount_test PRIVATE shoal_cluster_fixture shoal_tree shoal_warnings GTest::gmock)
set_source_files_properties(mount_helper_test.cc tree_commands_test.cc PROPERTIES COMPILE_DEFINITIONS
  "SHOAL_EXECUTABLE=\"$<TARGET_FILE:shoal>\";SHOAL_MOUNT_HELPER=\"${PROJECT_SOURCE_DIR}/packaging/mount.shoal\"")
gtest_discover_tests(mount_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES PROCESSORS 2 LABELS mount)
