#include "server/service/activity_tracker.h"

#include "protocol/client_rules.h"
#include "protocol/placement.h"

namespace shoal {
namespace {

// Returns the directory whose entries `request` reads or changes, or 0. For a rename, that is the
// destination.
InodeId find_used_directory(const pb::SetRequest& request) {
  if (request.has_lookup()) return request.lookup().directory_id();
  if (request.has_list_narrow_directory()) return request.list_narrow_directory();
  if (request.has_list_wide_directory()) return request.list_wide_directory().listing().directory_id();
  if (request.has_describe_directory_share()) return request.describe_directory_share();
  const auto& steps = request.execute().steps();
  const pb::EntryName* name = find_entry_name(steps.empty() ? request.prepare().step() : *steps.rbegin());
  return name == nullptr ? 0 : name->directory_id();
}

}  // namespace

bool ActivityTracker::has_expired(const ClientRecord& client, MonotonicTime now) const {
  return now - client.last_request_time >= kClientIdleTimeout &&
         (client.connection_id == 0 || !is_connected_(client.connection_id));
}

ActivityTracker::ClientRecord& ActivityTracker::touch_client(std::uint64_t client_id, MonotonicTime now) {
  if (now - last_sweep_time_ >= kClientIdleTimeout) {
    last_sweep_time_ = now;
    absl::erase_if(clients_, [&](const auto& item) { return has_expired(item.second, now); });
  }
  if (clients_.size() >= kMaxClientCount)
    remove_lower_half(clients_, [](const ClientRecord& client) { return client.last_request_time; });
  ClientRecord& client = clients_[client_id];
  client.last_request_time = now;
  return client;
}

void ActivityTracker::record_identity(pb::ClientIdentity identity, MonotonicTime now,
                                      ConnectionId connection_id) {
  ClientRecord& client = touch_client(identity.client_id(), now);
  client.connection_id = connection_id;
  client.identity = std::make_unique<pb::ClientIdentity>(std::move(identity));
}

void ActivityTracker::add_load(std::uint64_t client_id, const pb::SetRequest& request, const LoadCounts& load,
                               MonotonicTime now) {
  const std::int64_t window_index = get_window_index(now);
  set_load_.add_load(window_index, load);
  if (client_id == 0) return;
  touch_client(client_id, now).load.add_load(window_index, load);
  if (request.has_caller_uid()) users_.add_load(request.caller_uid(), window_index, load);
  if (const InodeId directory_id = find_used_directory(request); directory_id != 0)
    directories_.add_load(directory_id, window_index, load);
}

void ActivityTracker::record_request(std::uint64_t client_id, const pb::SetRequest& request,
                                     std::span<const Bytes> payloads, MonotonicTime now) {
  const bool ends_session = request.report_closed_files().ends_session();
  if (request.has_ping() || ends_session) {
    if (client_id != 0) touch_client(client_id, now).has_ended |= ends_session;
    return;
  }
  LoadCounts load{.request_count = 1};
  for (const Bytes& payload : payloads) load.written_bytes += payload.size();
  add_load(client_id, request, load, now);
}

void ActivityTracker::record_read(std::uint64_t client_id, const pb::SetRequest& request,
                                  std::uint64_t byte_count, MonotonicTime now) {
  add_load(client_id, request, {.read_bytes = byte_count}, now);
}

pb::ActivityReport ActivityTracker::make_report(MonotonicTime now) const {
  const std::int64_t window_index = get_window_index(now);
  const Duration age = now - start_time_;
  pb::ActivityReport report;
  report.set_period_ms(std::min(age, kWindowDuration + age % kWindowDuration) / 1ms);
  *report.mutable_load() = to_load_message(set_load_.get_load(window_index));
  *report.mutable_users() = users_.list_busiest_keys(window_index);
  *report.mutable_directories() = directories_.list_busiest_keys(window_index);
  for (const auto& [client_id, record] : clients_) {
    if (has_expired(record, now)) continue;
    pb::ClientActivity& client = *report.add_clients();
    client.set_client_id(client_id);
    client.set_idle_ms((now - record.last_request_time) / 1ms);
    client.set_has_identity(record.identity != nullptr);
    client.set_has_ended(record.has_ended);
    if (const LoadCounts load = record.load.get_load(window_index); load.request_count != 0)
      *client.mutable_load() = to_load_message(load);
  }
  return report;
}

const pb::ClientIdentity* ActivityTracker::find_identity(std::uint64_t client_id) const {
  const auto client = clients_.find(client_id);
  return client == clients_.end() ? nullptr : client->second.identity.get();
}

}  // namespace shoal
