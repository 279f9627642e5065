#include "tools/fsck/replica_check.h"

#include <fmt/ranges.h>

#include <set>

#include "base/runtime/async.h"
#include "tools/admin/admin_client.h"

namespace shoal::fsck {
namespace {

constexpr Duration kProbeTimeout = 2s;
// A scrub reads a whole disk. The transport notices a dead server long before this.
constexpr Duration kComparisonTimeout = 7 * 24h;

struct GroupResult {
  std::vector<Fault> faults;
  std::vector<std::string> skipped_replicas;
  std::set<std::string> unrepairable_blob_keys;
  bool is_final = true;
};

// Adds the members that run, and are not being rebuilt, to `running_addresses`.
Task<Result<pb::ReplicaComparison>> request_comparison(Transport& transport, const ReplicaGroup& group,
                                                       bool scrub, std::set<Address>& running_addresses) {
  const auto nodes = co_await fetch_node_statuses(transport, group.addresses, kProbeTimeout);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index] && !nodes[index]->replica().is_rebuilding())
      running_addresses.insert(group.addresses[index]);
  }
  for (const Result<pb::NodeStatus>& node : nodes) {
    if (!node || !node->replica().has_leader()) continue;
    pb::NodeRequest request;
    request.mutable_compare_replicas()->set_scrub(scrub);
    const auto response =
        co_await call_node(transport, node->replica().leader().address(), request, kComparisonTimeout);
    if (response) co_return response->comparison();
  }
  co_return make_error(ErrorCode::kUnavailable, "no leader completed the comparison");
}

// Adds repairs to `report` at once, because a repeated comparison does not find them again.
Task<GroupResult> compare_once(Transport& transport, const ReplicaGroup& group, bool scrub,
                               std::set<Address>& running_addresses, FsckReport& report) {
  const Result<pb::ReplicaComparison> comparison =
      co_await request_comparison(transport, group, scrub, running_addresses);
  GroupResult result;
  if (!comparison) {
    result.faults.push_back(
        {FaultKind::kReplicaUnavailable, fmt::format("{}: {}", group.name, comparison.error().message)});
    result.is_final = false;
    co_return result;
  }
  std::set<std::uint64_t> digests;
  std::vector<std::string> digest_texts;
  for (const pb::MemberDigest& digest : comparison->digests()) {
    if (digest.repaired_count() > 0)
      report.repaired_blob_counts[digest.member().name()] += digest.repaired_count();
    if (digest.error().empty()) {
      digests.insert(digest.digest());
      digest_texts.push_back(fmt::format("{}={:016x}", digest.member().name(), digest.digest()));
      continue;
    }
    result.unrepairable_blob_keys.insert(digest.unrepairable_keys().begin(),
                                         digest.unrepairable_keys().end());
    std::string message = fmt::format("{}: {}: {}", group.name, digest.member().name(), digest.error());
    const auto node = co_await fetch_node_status(transport, digest.member().address(), kProbeTimeout);
    // A member that is up may still catch up, or repair its data from a peer.
    if (node) result.is_final = false;
    // The comparison itself stops a member whose index is damaged.
    if ((!node || node->replica().is_rebuilding()) &&
        !running_addresses.contains(digest.member().address())) {
      result.skipped_replicas.push_back(std::move(message));
    } else {
      result.faults.push_back({FaultKind::kReplicaUnavailable, std::move(message)});
    }
  }
  if (digests.size() > 1) {
    result.is_final = true;
    result.faults.push_back(
        {FaultKind::kReplicaMismatch, fmt::format("{}: replicas differ at log index {}: {}", group.name,
                                                  comparison->index(), fmt::join(digest_texts, " "))});
  }
  co_return result;
}

Task<GroupResult> compare_group(Transport& transport, const ReplicaGroup& group, const FsckOptions& options,
                                FsckReport& report) {
  EventLoop& loop = transport.get_loop();
  const MonotonicTime deadline = loop.now() + options.settle_timeout;
  Backoff backoff(loop, 100ms, 2s);
  std::set<Address> running_addresses;
  while (true) {
    GroupResult result = co_await compare_once(transport, group, options.scrub, running_addresses, report);
    if (!result.is_final && group.is_removed && co_await group.is_removed()) co_return GroupResult();
    if (result.is_final || loop.now() >= deadline) co_return result;
    co_await backoff.wait();
  }
}

}  // namespace

Task<> check_replicas(Transport& transport, std::vector<ReplicaGroup> groups, FsckOptions options,
                      FsckReport& report) {
  std::vector<Task<GroupResult>> comparisons;
  comparisons.reserve(groups.size());
  for (const ReplicaGroup& group : groups)
    comparisons.push_back(compare_group(transport, group, options, report));
  auto results = co_await await_all(transport.get_loop(), std::move(comparisons));
  for (GroupResult& result : results) {
    report.unrepairable_blob_keys.merge(result.unrepairable_blob_keys);
    for (Fault& fault : result.faults) report.add_fault(std::move(fault));
    for (std::string& message : result.skipped_replicas) {
      if (options.require_all_replicas) {
        report.add_fault({FaultKind::kReplicaUnavailable, std::move(message)});
      } else {
        report.skipped_replicas.push_back(std::move(message));
      }
    }
  }
}

}  // namespace shoal::fsck
