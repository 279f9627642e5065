// A storage server's heartbeats to the configuration leader.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "proto/config.pb.h"
#include "rpc/transport.h"
#include "runtime/async.h"

namespace shoal {

struct ConfigLinkCallbacks {
  std::function<pb::Heartbeat()> make_heartbeat;
  std::function<void(const pb::ServerUpdate&)> on_update;
  // The store has long attributed this server's name or disk to another server. Must not destroy the link.
  std::function<void(const Error&)> on_conflict;
};

class ConfigLink {
 public:
  // Starts sending. Requires at least one address.
  ConfigLink(Transport& transport, std::vector<Address> addresses, Duration interval,
             ConfigLinkCallbacks callbacks);

  // Sends the next heartbeat early.
  void request_heartbeat();

 private:
  Task<> send_heartbeats();
  Task<Status> send_heartbeat();
  void track_conflict(const Status& status);
  void log_status_change(const Status& status);

  Transport& transport_;
  EventLoop& loop_;
  std::vector<Address> addresses_;
  Duration interval_;
  ConfigLinkCallbacks callbacks_;
  std::size_t address_index_;
  ErrorCode logged_code_ = ErrorCode::kOk;
  std::optional<MonotonicTime> conflict_start_time_;
  bool is_heartbeat_requested_ = false;
  Notifier heartbeat_requested_;
  TaskScope tasks_;
};

}  // namespace shoal
