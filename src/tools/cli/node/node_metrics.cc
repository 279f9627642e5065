#include "tools/cli/node/node_metrics.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "control/config/cluster_clock.h"
#include "protocol/member_status.h"
#include "tools/cli/projects/project_metrics.h"

namespace shoal {
namespace {

void add_sync_metrics(const pb::SyncLatency& latency, MetricSnapshot& snapshot) {
  DurationHistogram durations{.sum = std::chrono::duration<double>(latency.sum_seconds())};
  std::ranges::copy(latency.bucket_counts(), durations.bucket_counts.begin());
  snapshot.add_histogram("shoal_log_sync_duration_seconds", "Time to write and sync a batch of log entries",
                         durations);
}

void add_scrub_metrics(const pb::ScrubStatus& scrub, MetricSnapshot& snapshot) {
  snapshot.add_gauge("shoal_scrub_is_running", "1 during a scrub pass", scrub.is_running());
  snapshot.add_gauge("shoal_scrub_verified_bytes", "File data that the current pass has verified",
                     scrub.verified_bytes());
  snapshot.add_gauge("shoal_scrub_target_bytes", "File data that a whole pass verifies", scrub.total_bytes());
  snapshot.add_counter("shoal_scrub_read_bytes_total", "File data read by the scrub", scrub.read_bytes());
  snapshot.add_counter("shoal_scrub_passes_total", "Completed scrub passes", scrub.pass_count());
  snapshot.add_gauge("shoal_scrub_last_pass_timestamp_seconds", "When the last pass ended, or 0",
                     Duration(scrub.last_pass_time()) / 1s);
  snapshot.add_counter("shoal_repaired_blobs_total", "Damaged blobs that a scrub or a read has repaired",
                       scrub.repaired_count());
  snapshot.add_gauge("shoal_damaged_blobs", "Damaged blobs that the scrub could not repair",
                     scrub.unrepairable_count());
  snapshot.add_counter("shoal_damage_recoveries_total", "Recoveries from a damaged log or index",
                       scrub.recovery_count());
  snapshot.add_gauge("shoal_last_repair_timestamp_seconds", "When the last repair or recovery ended, or 0",
                     Duration(scrub.last_repair_time()) / 1s);
}

void add_replica_metrics(const pb::NodeStatus& status, MetricSnapshot& snapshot) {
  const pb::ReplicaStatus& replica = status.replica();
  snapshot.add_gauge("shoal_layout_version", "Version of the volume layout that the process knows",
                     status.layout_version());
  snapshot.add_gauge("shoal_replica_is_leader", "1 if the replica leads its group",
                     replica.role() == pb::ReplicaStatus::LEADER);
  snapshot.add_gauge("shoal_replica_is_rejoining", "1 from a restart until the replica has caught up",
                     replica.is_rejoining());
  snapshot.add_gauge("shoal_replica_is_unproven", "1 while the replica has no proof that its disk is current",
                     replica.is_unproven());
  snapshot.add_gauge("shoal_replica_is_rolled_back", "1 while the disk is known to be old, copied or damaged",
                     replica.is_rolled_back());
  snapshot.add_gauge("shoal_replica_is_diverged",
                     "1 if the replica differs from its group and is out of service",
                     replica.role() == pb::ReplicaStatus::DIVERGED);
  snapshot.add_gauge("shoal_replica_is_disputed",
                     "1 while the group's replicas differ and none has a majority", replica.is_disputed());
  snapshot.add_counter("shoal_checksum_mismatches_total",
                       "Comparisons of replicas that unequal write checksums have started",
                       replica.checksum_mismatch_count());
  snapshot.add_gauge("shoal_replica_is_rebuilding", "1 while the replica is copied from a peer",
                     replica.is_rebuilding());
  snapshot.add_gauge("shoal_replica_rebuilt_bytes", "Bytes that the current rebuild has copied",
                     replica.rebuilt_bytes());
  snapshot.add_gauge("shoal_replica_term", "Raft term", replica.term());
  snapshot.add_gauge("shoal_replica_commit_index", "Last committed log index", replica.commit_index());
  snapshot.add_gauge("shoal_replica_applied_index", "Last applied log index", replica.applied_index());
  snapshot.add_counter("shoal_elections_total", "Elections that the replica has started",
                       replica.election_count());
  snapshot.add_counter("shoal_log_syncs_total", "Syncs of the log", replica.sync_count());
  snapshot.add_gauge("shoal_disk_capacity_bytes", "Disk space of the server", replica.disk_total_bytes());
  snapshot.add_gauge("shoal_disk_available_bytes", "Unused disk space of the server",
                     replica.disk_available_bytes());
  add_sync_metrics(replica.diagnostics().sync_latency(), snapshot);
  add_scrub_metrics(replica.diagnostics().scrub(), snapshot);
}

// An upper bound: a rebuild in progress counts in full.
std::uint64_t get_rebuild_backlog(const pb::ClusterStatus& status) {
  std::uint64_t byte_count = 0;
  for (const pb::SetStatus& set : status.sets()) {
    byte_count +=
        set.stored_bytes() * std::ranges::count_if(set.members(), [](const pb::MemberStatus& member) {
          return !member.is_voter() || member.is_rebuilding();
        });
  }
  return byte_count;
}

void add_membership_metrics(const pb::ClusterStatus& status, MetricSnapshot& snapshot) {
  for (int health = pb::SetStatus::Health_MIN; health <= pb::SetStatus::Health_MAX; ++health) {
    snapshot.add_gauge("shoal_cluster_sets", "Replica sets by health",
                       std::ranges::count(status.sets(), health, &pb::SetStatus::health),
                       {{"health", absl::AsciiStrToLower(pb::SetStatus::Health_Name(health))}});
  }
  for (int state = pb::ServerStatus::State_MIN; state <= pb::ServerStatus::State_MAX; ++state) {
    for (const bool is_alive : {true, false}) {
      const auto server_count = std::ranges::count_if(status.servers(), [&](const pb::ServerStatus& server) {
        return server.state() == state && server.is_alive() == is_alive;
      });
      snapshot.add_gauge("shoal_cluster_servers", "Storage servers by state and liveness", server_count,
                         {{"alive", is_alive ? "true" : "false"},
                          {"state", absl::AsciiStrToLower(pb::ServerStatus::State_Name(state))}});
    }
  }
}

void add_slow_server_metrics(const pb::ClusterStatus& status, MetricSnapshot& snapshot) {
  std::size_t slow_count = 0;
  for (const pb::SetStatus& set : status.sets()) {
    for (const pb::MemberStatus& member : set.members()) {
      if (member.slow_cause() == pb::SLOW_CAUSE_NONE) continue;
      ++slow_count;
      snapshot.add_gauge(
          "shoal_cluster_slow_server_info", "1 for each slow storage server", 1,
          {{"cause", get_slow_cause_name(member.slow_cause())}, {"server", member.member().name()}});
    }
  }
  snapshot.add_gauge("shoal_cluster_slow_servers",
                     "Storage servers that are much slower than the others of their set", slow_count);
}

void add_cluster_metrics(const pb::ClusterStatus& status, MetricSnapshot& snapshot) {
  add_slow_server_metrics(status, snapshot);
  add_membership_metrics(status, snapshot);
  snapshot.add_gauge(
      "shoal_cluster_diverged_servers", "Storage servers that keep a diverged replica",
      std::ranges::count(status.servers(), pb::ReplicaStatus::DIVERGED, &pb::ServerStatus::role));
  snapshot.add_gauge("shoal_cluster_wrong_clock_servers",
                     "Storage servers whose clock is 1 s or more from the median",
                     std::ranges::count_if(status.servers(), has_wrong_clock));
  snapshot.add_gauge("shoal_cluster_unavailable", "1 if the volume is unavailable or recovering",
                     !status.sets().empty() && !status.is_serving() ? 1 : 0);
  snapshot.add_gauge("shoal_cluster_config_version", "Version of the configuration", status.config_version());
  snapshot.add_gauge("shoal_cluster_capacity_bytes", "Space for files, counting one replica",
                     status.usage().total_bytes());
  snapshot.add_gauge("shoal_cluster_available_bytes", "Unused space for files, counting one replica",
                     status.usage().available_bytes());
  snapshot.add_gauge("shoal_cluster_rebalance_backlog_slots", "Slots that remain to be moved",
                     status.remaining_slot_count());
  snapshot.add_gauge("shoal_cluster_rebalance_backlog_bytes", "Estimate of the bytes that remain to be moved",
                     status.remaining_bytes());
  snapshot.add_gauge("shoal_cluster_rebuild_backlog_bytes", "Size of the replicas that are being rebuilt",
                     get_rebuild_backlog(status));
}

}  // namespace

void collect_node_metrics(const StorageServer& server, MetricSnapshot& snapshot) {
  const pb::NodeStatus status = server.get_status();
  add_replica_metrics(status, snapshot);
  snapshot.add_gauge("shoal_server_set_id", "Id of the server's replica set, or 0",
                     status.replica().group_id());
  snapshot.add_counter("shoal_server_stale_layout_refusals_total", "Requests refused for a stale layout",
                       status.stale_layout_count());
  snapshot.add_counter("shoal_server_incomplete_files_total",
                       "Files whose writer was lost with unsaved writes", status.abandoned_tail_count());
  snapshot.add_counter("shoal_server_exported_bytes_total", "Bytes sent to other sets by rebalance",
                       status.exported_bytes());
  snapshot.add_latencies("shoal_server_request_duration_seconds",
                         "Time from the arrival of a request at the leader to its reply",
                         server.get_request_latencies());
  add_project_metrics(server.collect_project_statistics(), snapshot);
}

void collect_node_metrics(const ConfigServer& server, MetricSnapshot& snapshot) {
  add_replica_metrics(server.get_status(), snapshot);
  if (const std::optional<pb::ClusterStatus> status = server.get_cluster_status()) {
    add_cluster_metrics(*status, snapshot);
  }
}

void collect_key_filter_metrics(const storage::KeyFilterStatistics& statistics, MetricSnapshot& snapshot) {
  snapshot.add_gauge("shoal_key_filter_bytes", "Memory of the filter of the index's keys",
                     statistics.byte_count.load());
  snapshot.add_gauge("shoal_key_filter_keys", "Keys in that filter, including removed ones",
                     statistics.key_count.load());
  snapshot.add_gauge("shoal_key_filter_is_loading", "1 from the start until that filter is complete",
                     statistics.loading_count > 0);
}

void collect_admission_metrics(const AdmissionStatistics& statistics, MetricSnapshot& snapshot) {
  snapshot.add_gauge("shoal_admission_budget_bytes", "Budget for the file content of requests and replies",
                     statistics.budget_bytes);
  snapshot.add_gauge("shoal_admission_admitted_bytes",
                     "Bytes of the admitted requests and replies in progress", statistics.admitted_bytes);
  snapshot.add_gauge("shoal_admission_window_bytes",
                     "Bytes of the granted windows, and of requests sent without an offer",
                     statistics.window_bytes);
  snapshot.add_gauge("shoal_admission_waiting_transfers", "Requests and replies that wait for admission",
                     statistics.waiting_count);
  snapshot.add_gauge("shoal_admission_waiting_bytes", "Bytes that wait for admission",
                     statistics.waiting_bytes);
  snapshot.add_counter("shoal_admission_transfers_total", "Requests and replies admitted",
                       statistics.admission_count);
  snapshot.add_counter("shoal_admission_delayed_transfers_total",
                       "Requests and replies that had to wait for admission", statistics.delayed_count);
  snapshot.add_counter("shoal_admission_stalled_connections_total",
                       "Connections closed because they held budget and were silent",
                       statistics.stalled_connection_count);
}

}  // namespace shoal
