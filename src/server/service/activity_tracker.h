// A leader's record of its recent clients, and of the load by client, user and directory.
// It is only reported to administrators, and decides nothing.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/common/bytes.h"
#include "base/common/units.h"
#include "proto/set_service.pb.h"
#include "rpc/transport.h"
#include "server/service/load_table.h"

namespace shoal {

// A `client_id` of 0 stands for another server, whose requests count only towards the set's load.
class ActivityTracker {
 public:
  static constexpr Duration kWindowDuration = 5s;
  // At this count, the half that has been idle for longer is forgotten.
  static constexpr std::size_t kMaxClientCount = 50000;

  using ConnectionCheck = std::function<bool(ConnectionId)>;

  explicit ActivityTracker(MonotonicTime start_time, ConnectionCheck is_connected = nullptr)
      : start_time_(start_time), last_sweep_time_(start_time), is_connected_(std::move(is_connected)) {}

  // Unless `connection_id` is 0, the client stays listed while it is idle and that connection is open.
  void record_identity(pb::ClientIdentity identity, MonotonicTime now, ConnectionId connection_id = 0);
  void record_request(std::uint64_t client_id, const pb::SetRequest& request, std::span<const Bytes> payloads,
                      MonotonicTime now);
  void record_read(std::uint64_t client_id, const pb::SetRequest& request, std::uint64_t byte_count,
                   MonotonicTime now);
  void forget_clients() { clients_.clear(); }

  // The clients are in no particular order, and lack their counts of leases and locks.
  [[nodiscard]] pb::ActivityReport make_report(MonotonicTime now) const;
  [[nodiscard]] const pb::ClientIdentity* find_identity(std::uint64_t client_id) const;

 private:
  struct ClientRecord {
    LoadCounter load;
    MonotonicTime last_request_time;
    std::unique_ptr<pb::ClientIdentity> identity;
    ConnectionId connection_id = 0;
    bool has_ended = false;
  };

  [[nodiscard]] std::int64_t get_window_index(MonotonicTime now) const {
    return (now - start_time_) / kWindowDuration;
  }
  [[nodiscard]] bool has_expired(const ClientRecord& client, MonotonicTime now) const;
  ClientRecord& touch_client(std::uint64_t client_id, MonotonicTime now);
  void add_load(std::uint64_t client_id, const pb::SetRequest& request, const LoadCounts& load,
                MonotonicTime now);

  MonotonicTime start_time_;
  MonotonicTime last_sweep_time_;
  ConnectionCheck is_connected_;
  LoadCounter set_load_;
  absl::flat_hash_map<std::uint64_t, ClientRecord> clients_;
  LoadTable users_;
  LoadTable directories_;
};

}  // namespace shoal
