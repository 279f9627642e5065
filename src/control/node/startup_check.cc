#include "control/node/startup_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>

#include "base/runtime/async.h"
#include "routing/node_call.h"

namespace shoal {
namespace {

constexpr Duration kCallTimeout = 1s;
// For the store to start, if the directory's own records leave a doubt.
constexpr Duration kStoreTimeout = 10s;

// The volume id for a storage server, and the store's group id for a configuration server.
std::uint64_t select_cluster_id(const pb::DirectoryOwner& node, std::uint64_t volume_id,
                                std::uint64_t group_id) {
  return node.kind() == pb::DirectoryOwner::STORAGE_SERVER ? volume_id : group_id;
}

// A cluster may replace its authority or move its store, so either change alone suggests nothing.
bool suggests_other_cluster(const DirectoryIdentity& identity, const pb::DirectoryOwner& node) {
  const pb::DirectoryOwner& owner = identity.owner;
  if (!identity.has_owner_file) return !owner.address().empty() && owner.address() != node.address();
  return owner.authority() != node.authority() &&
         std::ranges::find_first_of(owner.config_addresses(), node.config_addresses()) ==
             owner.config_addresses().end();
}

// Returns the first answer from the directory's own cluster. Fails with kConflict if a majority of the store
// is of another cluster, and with kUnavailable otherwise.
Task<Result<pb::DiskIdentification>> query_store(Transport& transport, const DirectoryIdentity& identity,
                                                 const pb::DirectoryOwner& node,
                                                 std::vector<Address> addresses) {
  pb::NodeRequest request;
  request.mutable_identify_disk()->set_member_id(identity.member_id);
  request.mutable_identify_disk()->set_server_name(node.name());
  const std::uint64_t own_id = select_cluster_id(node, identity.volume_id, identity.group_id);
  const Promise<Result<pb::DiskIdentification>> result(transport.get_loop());
  int finished_count = 0;
  int mismatch_count = 0;
  const auto query_server = [&](Address address) -> Task<> {
    const Result<pb::NodeResponse> response = co_await call_node(transport, address, request, kCallTimeout);
    const pb::DiskIdentification answer = response ? response->identification() : pb::DiskIdentification();
    const std::uint64_t store_id = select_cluster_id(node, answer.volume_id(), answer.store_group_id());
    if (store_id != 0 && (own_id == 0 || store_id == own_id)) {
      result.set_value(answer);
    } else if (store_id != 0 && ++mismatch_count > std::ssize(addresses) / 2) {
      result.set_value(make_error(ErrorCode::kConflict,
                                  "the data directory belongs to {} of cluster {:x}, but this is {} of "
                                  "cluster {:x} (config_servers={})",
                                  describe_node(identity.owner), own_id, describe_node(node), store_id,
                                  fmt::join(addresses, ",")));
    }
    if (++finished_count == std::ssize(addresses)) result.set_value(ErrorCode::kUnavailable);
  };
  TaskScope calls;
  for (const Address& address : addresses) calls.spawn(query_server(address));
  co_return co_await result.get_future();
}

// Only config_servers can say which cluster the node is meant for, so the learned addresses come second.
Task<Result<pb::DiskIdentification>> identify_disk(Transport& transport, const DirectoryIdentity& identity,
                                                   const pb::DirectoryOwner& node) {
  const auto& configured = node.config_addresses();
  const std::vector<Address>& learned = identity.learned_config_addresses;
  auto answer = co_await query_store(transport, identity, node, {configured.begin(), configured.end()});
  if (answer.code() != ErrorCode::kUnavailable || suggests_other_cluster(identity, node) || learned.empty() ||
      std::ranges::is_permutation(learned, configured)) {
    co_return answer;
  }
  auto learned_answer = co_await query_store(transport, identity, node, learned);
  co_return learned_answer ? learned_answer : answer;
}

Task<Status> check_not_running(Transport& transport, const pb::DirectoryOwner& node, Address address) {
  if (address.empty() || address == node.address()) co_return {};
  const Result<pb::NodeStatus> status = co_await fetch_node_status(transport, address, kCallTimeout);
  if (!status || status->name() != node.name()) co_return {};
  co_return make_error(ErrorCode::kConflict, "{} is already running at {}, so it cannot start at {}",
                       describe_node(node), address, node.address());
}

}  // namespace

Task<Status> verify_data_directory(Transport& transport, Disk& disk, pb::DirectoryOwner node) {
  SHOAL_CO_ASSIGN(DirectoryIdentity identity, read_directory_identity(disk));
  SHOAL_CO_TRY(check_directory_owner(identity, node));
  if (identity.group_id == 0 && identity.volume_id == 0) co_return {};

  EventLoop& loop = transport.get_loop();
  const bool needs_answer = suggests_other_cluster(identity, node);
  const bool lacks_name = identity.group_id != 0 && identity.owner.name().empty();
  const MonotonicTime deadline = loop.now() + (needs_answer || lacks_name ? kStoreTimeout : 0s);
  Result<pb::DiskIdentification> answer = co_await identify_disk(transport, identity, node);
  for (Backoff backoff(loop, 20ms, 500ms);
       answer.code() == ErrorCode::kUnavailable && loop.now() < deadline;) {
    co_await backoff.wait();
    answer = co_await identify_disk(transport, identity, node);
  }
  if (answer.code() == ErrorCode::kUnavailable) {
    if (!needs_answer) co_return {};
    co_return make_error(ErrorCode::kUnavailable,
                         "the data directory was last used at {} in cluster {:x}, and no configuration "
                         "server ({}) confirms that this is that cluster",
                         identity.owner.address(),
                         select_cluster_id(node, identity.volume_id, identity.group_id),
                         fmt::join(node.config_addresses(), ","));
  }
  SHOAL_CO_TRY(answer);
  if (lacks_name) identity.owner.set_name(answer->member_name());
  SHOAL_CO_TRY(co_await check_not_running(transport, node, answer->server_address()));
  co_return claim_directory(disk, identity, node);
}

}  // namespace shoal
