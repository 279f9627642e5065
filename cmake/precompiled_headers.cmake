# Precompiled headers (journal/build-time.md). A module gets none with generated messages that it does not use.
set(library_headers
    <algorithm> <chrono> <coroutine> <deque> <filesystem> <functional> <map> <memory> <optional> <random> <set> <span>
    <string> <thread> <variant> <vector> <absl/container/btree_map.h> <absl/container/btree_set.h>
    <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h>
    <absl/functional/any_invocable.h> <boost/intrusive/list.hpp> <fmt/format.h> <fmt/ranges.h>
    <google/protobuf/message.h> <spdlog/spdlog.h>)
set(message_headers ${library_headers} <proto/set_service.pb.h>)
set(test_headers ${message_headers} <gmock/gmock.h>)

# Compiles the headers in the list NAME once. Further arguments are the targets that use the result.
function(share_precompiled_headers name)
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${PROJECT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PRIVATE shoal_proto spdlog::spdlog)
  target_precompile_headers(${name} PRIVATE ${${name}})
  foreach(target ${ARGN})
    target_precompile_headers(${target} REUSE_FROM ${name})
  endforeach()
endfunction()

share_precompiled_headers(library_headers shoal_common shoal_runtime shoal_rpc shoal_storage shoal_raft shoal_settings
                          shoal_metrics)
share_precompiled_headers(message_headers shoal_protocol shoal_routing shoal_namespace shoal_migration shoal_history shoal_node
                          shoal_config shoal_admin shoal_fsck shoal_posix shoal_tree shoal_c_api shoal_bench shoal_cli)

# Most compile time of these modules is the instantiation of templates in their own headers.
# CMake would make a path without angle brackets absolute.
target_precompile_headers(shoal_client PRIVATE <client/client.h> <client/session.h>)
target_precompile_headers(shoal_mount PRIVATE <mount/file_system.h>)
target_precompile_headers(shoal_server PRIVATE <server/service/operation_list.h> <server/service/serving.h>)

if(SHOAL_BUILD_TESTS)
  get_directory_property(unit_test_targets DIRECTORY tests BUILDSYSTEM_TARGETS)
  share_precompiled_headers(test_headers ${unit_test_targets} shoal_cluster_fixture cluster_test library_test mount_test)
  target_link_libraries(test_headers PRIVATE GTest::gmock)
  target_precompile_headers(shoal_simulation PRIVATE <simulation/test_bed.h>)
  target_precompile_headers(shoal_simulate REUSE_FROM shoal_simulation)
endif()
