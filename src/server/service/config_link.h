// A storage server's heartbeats to the configuration leader, wherever that is.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/runtime/async.h"
#include "proto/config.pb.h"
#include "protocol/volume_layout.h"
#include "rpc/transport.h"

namespace shoal {

struct ConfigLinkCallbacks {
  std::function<pb::Heartbeat()> make_heartbeat;
  std::function<void(const pb::ServerUpdate&)> on_update;
  // The store has long attributed this server's name or disk to another server. Must not destroy the link.
  std::function<void(const Error&)> on_conflict;
  // A leader with the volume has named other members than the learned ones.
  std::function<void(const std::vector<Address>&)> on_members_change;
};

class ConfigLink {
 public:
  // Starts sending. Requires at least one configured address. The servers of `layout` are asked for the store
  // if it is at no configured or learned address.
  ConfigLink(Transport& transport, VolumeLayout& layout, std::vector<Address> configured_addresses,
             std::vector<Address> learned_addresses, Duration interval, ConfigLinkCallbacks callbacks);

  // Sends the next heartbeat early.
  void request_heartbeat();
  // Includes `address` in the next search for the leader.
  void suggest_leader(Address address) { announced_address_ = std::move(address); }
  // Empty if the last heartbeat has failed without a redirect.
  [[nodiscard]] const Address& get_leader_address() const { return leader_address_; }

 private:
  Task<> send_heartbeats();
  void handle_reply(const pb::ServerUpdate& update, MonotonicTime send_time);
  Task<Status> send_heartbeat();
  Task<> relay_heartbeats();
  Task<Status> discover_leader();
  std::vector<Address> choose_peers();
  void handle_membership(const pb::ConfigMembership& membership);
  void track_conflict(const Status& status);
  void log_status_change(const Status& status);

  Transport& transport_;
  EventLoop& loop_;
  VolumeLayout& layout_;
  std::vector<Address> configured_addresses_;
  std::vector<Address> learned_addresses_;
  std::vector<Address> logged_addresses_;
  Duration interval_;
  ConfigLinkCallbacks callbacks_;
  Address leader_address_;     // The best guess, or empty.
  Address announced_address_;  // From suggest_leader, until the next discovery.
  MonotonicTime next_peer_query_time_;
  MonotonicTime last_reply_time_ = loop_.now();  // Of a heartbeat that was not relayed.
  ErrorCode logged_code_ = ErrorCode::kOk;
  std::optional<MonotonicTime> conflict_start_time_;
  bool is_heartbeat_requested_ = false;
  Notifier heartbeat_requested_;
  TaskScope tasks_;
};

}  // namespace shoal
