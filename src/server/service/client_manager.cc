#include "server/service/client_manager.h"

#include "base/common/safety_rule.h"
#include "protocol/client_rules.h"
#include "protocol/file_cache_rules.h"
#include "rpc/credential_identity.h"
#include "server/service/clock_error.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

constexpr std::size_t kLockBatchSize = 256;
constexpr std::size_t kMaxConcurrentProposalCount = 64;

// Returns 0 for a request without a session. A leader's own mutations have one, but no caller.
std::uint64_t get_client_id(const Peer& peer, const pb::SetRequest& request) {
  if (peer.role == Role::kServer && !request.has_caller_uid()) return 0;
  if (request.has_retry_id()) return request.retry_id().session_id();
  return request.opener_session_id() != 0 ? request.opener_session_id() : request.session_id();
}

std::uint64_t count_read_bytes(const SetReply& reply) {
  std::uint64_t byte_count = 0;
  for (const Bytes& payload : reply.payloads) byte_count += payload.size();
  for (const pb::BlobRange& range : reply.response.blob_ranges().ranges()) byte_count += range.length();
  return byte_count;
}

// The command applies only if the set then owns the slots of `request`.
Task<Status> propose_for_request(LeaderContext& context, const pb::SetRequest& request,
                                 pb::SetCommand command) {
  *command.mutable_request() = request;
  co_return to_status((co_await context.propose(command)).outcome());
}

}  // namespace

Status ClientManager::start_request(const Peer& peer, pb::SetRequest& request,
                                    std::span<const Bytes> payloads) {
  const MonotonicTime now = context_.loop.now();
  const std::uint64_t client_id = get_client_id(peer, request);
  if (client_id != 0) {
    SHOAL_TRY(context_.state.evicted_clients.check_client(client_id));
    if (request.has_client_description())
      SHOAL_TRY(record_identity(peer, client_id, request.client_description(), now));
  }
  if (client_id != 0 || peer.role != Role::kAdministrator)
    activity_.record_request(client_id, request, payloads, now);
  request.clear_client_description();
  if (request.has_retry_id()) request.clear_caller_uid();
  return {};
}

void ClientManager::finish_request(const Peer& peer, const pb::SetRequest& request, SetReply& reply) {
  const std::uint64_t client_id = get_client_id(peer, request);
  if (client_id == 0 || request.has_retry_id()) return;
  if (const Status status = context_.state.evicted_clients.check_client(client_id); !status) {
    reply = make_reply(status);
  } else if (const std::uint64_t byte_count = count_read_bytes(reply); byte_count != 0) {
    activity_.record_read(client_id, request, byte_count, context_.loop.now());
  }
}

Status ClientManager::record_identity(const Peer& peer, std::uint64_t client_id,
                                      const pb::ClientDescription& description, MonotonicTime now) {
  if (description.ByteSizeLong() > kMaxClientDescriptionSize) {
    return make_error(ErrorCode::kInvalidArgument, "invalid request: client_description exceeds {} bytes",
                      kMaxClientDescriptionSize);
  }
  pb::ClientIdentity identity;
  identity.set_client_id(client_id);
  *identity.mutable_description() = description;
  identity.set_role_name(std::string(get_role_name(peer.role)));
  if (const std::optional<ConnectionInfo> connection = transport_.describe_connection(peer.connection_id)) {
    identity.set_address(connection->remote_address);
    identity.set_credential_name(connection->credential.name);
  }
  activity_.record_identity(std::move(identity), now,
                            description.mount_point().empty() ? 0 : peer.connection_id);
  return {};
}

Task<Status> ClientManager::report_activity(const pb::GetActivity& request, pb::ActivityReport& report) {
  report = activity_.make_report(context_.loop.now());
  for (pb::ClientActivity& client : *report.mutable_clients()) {
    if (context_.state.evicted_clients.get_ids().contains(client.client_id())) client.set_has_ended(true);
  }
  if (!request.counts_leases_and_locks()) co_return {};
  co_return co_await add_lease_and_lock_counts(report);
}

Task<Status> ClientManager::add_lease_and_lock_counts(pb::ActivityReport& report) {
  absl::flat_hash_map<std::uint64_t, pb::ClientActivity*> clients;
  for (pb::ClientActivity& client : *report.mutable_clients()) clients[client.client_id()] = &client;
  const auto get_client = [&](std::uint64_t client_id) -> pb::ClientActivity& {
    pb::ClientActivity*& client = clients[client_id];
    if (client == nullptr) client = report.add_clients();
    client->set_client_id(client_id);
    return *client;
  };
  absl::flat_hash_map<std::uint64_t, std::uint32_t> read_lease_counts;
  // A mark outlasts its sessions.
  for (const auto& [client_id, client] : clients) {
    if (!client->has_ended()) read_lease_counts[client_id] = 0;
  }
  leases_.count_read_leases(read_lease_counts);
  proxy_.count_read_leases(read_lease_counts);
  for (const auto& [client_id, count] : read_lease_counts) get_client(client_id).set_read_lease_count(count);
  for (const auto& [id, record] : context_.state.lease_records.get_records()) {
    if (record.write_lease_id() != 0)
      get_client(id.second).set_write_lease_count(get_client(id.second).write_lease_count() + 1);
  }
  for (const auto& [client_id, count] : page_leases_.count_leases())
    get_client(client_id).set_page_lease_count(count);
  co_return co_await visit_locks([&](std::string_view /*key*/, std::uint64_t client_id, int lock_count) {
    pb::ClientActivity& client = get_client(client_id);
    client.set_lock_count(client.lock_count() + lock_count);
  });
}

void ClientManager::describe_clients(const pb::ClientIdList& clients, pb::SetResponse& response) const {
  for (const std::uint64_t client_id : clients.client_ids()) {
    if (const pb::ClientIdentity* identity = activity_.find_identity(client_id)) {
      *response.add_client_identities() = *identity;
    } else if (context_.state.evicted_clients.get_ids().contains(client_id)) {
      response.add_client_identities()->set_client_id(client_id);
    }
  }
}

Duration ClientManager::get_cache_lifetime() {
  return is_enforced(SafetyRule::kWaitOutEvictedCaches) ? add_clock_error(kLongWatchTerm) : 0s;
}

Task<Status> ClientManager::release_client(const pb::SetRequest& request) {
  const std::uint64_t evicted_id = request.release_evicted_client();
  if (!context_.state.evicted_clients.get_ids().contains(evicted_id))
    co_return make_error(ErrorCode::kInvalidArgument, "client {:016x} is not evicted", evicted_id);
  page_leases_.expire_leases(evicted_id);
  std::vector<pb::SetCommand> commands;
  std::size_t key_count = 0;
  const auto add_expiry = [&](std::string_view key, std::uint64_t client_id, int /*lock_count*/) {
    if (client_id != evicted_id) return;
    if (key_count++ % kLockBatchSize == 0)
      commands.emplace_back().mutable_expire_file_locks()->set_deadline(context_.state.get_clock());
    commands.back().mutable_expire_file_locks()->add_keys(std::string(key));
  };
  SHOAL_CO_TRY(co_await visit_locks(add_expiry));
  std::vector<Task<Status>> proposals;
  proposals.reserve(commands.size());
  for (pb::SetCommand& command : commands)
    proposals.push_back(propose_for_request(context_, request, std::move(command)));
  for (const Status& status :
       co_await await_all(context_.loop, std::move(proposals), kMaxConcurrentProposalCount))
    SHOAL_CO_TRY(status);
  // A slot that has left during the scan may have taken locks with it.
  co_return context_.state.check_ownership(request);
}

Task<Status> ClientManager::visit_locks(LockVisitor visitor) {
  for (std::optional<std::string> cursor = ""; cursor;) {
    std::size_t key_count = 0;
    const auto visit_record = [&](std::string_view key, std::string_view value) {
      if (const int lock_count = parse_record<pb::HeldFileLocks>(value).locks_size(); lock_count != 0)
        visitor(key, read_big_endian<std::uint64_t>(key, 1 + sizeof(InodeId)), lock_count);
      if (++key_count == kLockBatchSize) cursor = std::string(key) + '\0';
      return !cursor;
    };
    SHOAL_CO_TRY(scan_owned_records(context_.state.store, Table::kFileLocks, context_.state.get_owned_slots(),
                                    visit_record, *std::exchange(cursor, std::nullopt)));
    if (cursor) co_await sleep_for(context_.loop, 1ms);
  }
  co_return {};
}

}  // namespace shoal
