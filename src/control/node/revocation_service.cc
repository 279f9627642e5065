#include "control/node/revocation_service.h"

#include <map>
#include <set>

#include "base/common/hash.h"
#include "base/runtime/async.h"
#include "control/node/directory_owner.h"
#include "control/node/disk_job.h"
#include "control/node/record_file.h"
#include "protocol/outcome.h"
#include "routing/revocation_call.h"
#include "rpc/address.h"
#include "rpc/message_codec.h"
#include "rpc/revocation_signature.h"

namespace shoal {
namespace {

constexpr const char* kPath = "revocations";
constexpr std::uint32_t kFormatVersion = 1;
// The list is one message and one record file.
constexpr std::size_t kMaxListBytes = 24 * kMiB;
// This many servers confirm a revocation without a valid signature, so that an erased store recovers it.
constexpr std::size_t kMinHolderCount = 2;
constexpr Duration kPollInterval = 3s;
constexpr Duration kPollTimeout = 5s;
// A silent peer delays the start of the server by this much.
constexpr Duration kCatchUpTimeout = 500ms;

}  // namespace

RevocationService::RevocationService(TcpTransport& transport, Disk& disk, Address address)
    : transport_(transport), loop_(transport.get_loop()), disk_(disk), address_(std::move(address)) {
  pb::RevocationList stored;
  const Status status = read_record_file(disk, kPath, kFormatVersion, stored);
  if (!status && status.code() != ErrorCode::kNotFound) {
    loop_.get_logger().warn("ignoring the file {}, and fetching it from other servers: {}", kPath,
                            status.error().to_string());
  }
  if (status && list_.merge_entries(stored)) enforce_list();
  if (status) authority_history_.load_certificates(stored);
  saved_digest_ = compute_file_digest();
  wall_clocks_.set_reference(Duration(loop_.get_wall_time_ns()), loop_.now());
  transport_.set_wall_clock([this] { return get_agreed_time(); });
}

RevocationService::~RevocationService() {
  transport_.set_handler(Service::kRevocation, nullptr);
  transport_.set_wall_clock(nullptr);
}

Duration RevocationService::get_agreed_time() {
  return wall_clocks_.get_agreed_time(Duration(loop_.get_wall_time_ns()), loop_.now());
}

Task<> RevocationService::catch_up(std::vector<Address> config_addresses) {
  config_addresses_ = std::move(config_addresses);
  transport_.set_handler(Service::kRevocation,
                         [this](const Peer& peer, Message message, Responder responder) {
                           if (responder)
                             tasks_.spawn(serve_request(peer, std::move(message.body), std::move(responder)));
                         });
  std::vector<Address> addresses = config_addresses_;
  pb::LocalState state;
  if (!read_record_file(disk_, kLocalStatePath, kLocalStateFormatVersion, state)) state.Clear();
  if (!state.config_addresses().empty())
    addresses.assign(state.config_addresses().begin(), state.config_addresses().end());
  config_member_addresses_ = {addresses.begin(), addresses.end()};
  for (const pb::RaftMember& member : state.assignment().set().members())
    addresses.push_back(member.address());
  return fetch_lists(std::move(addresses), kCatchUpTimeout);
}

void RevocationService::start_polling(std::function<std::vector<Address>()> list_peers) {
  tasks_.spawn(poll_periodically(std::move(list_peers)));
}

Task<> RevocationService::poll_periodically(std::function<std::vector<Address>()> list_peers) {
  while (true) {
    co_await sleep_for(loop_, kPollInterval);
    co_await fetch_lists(list_peers(), kPollTimeout);
  }
}

// The next poll repeats a failed call or save.
Task<> RevocationService::fetch_lists(std::vector<Address> peer_addresses, Duration timeout) {
  std::set addresses(peer_addresses.begin(), peer_addresses.end());
  if (addresses.empty()) addresses.insert(config_addresses_.begin(), config_addresses_.end());
  addresses.erase(address_);
  std::vector<Task<Result<raft::WallClocks::Sample>>> calls;
  std::map<Address, pb::RevocationList> lists;
  calls.reserve(addresses.size());
  for (const Address& address : addresses) calls.push_back(fetch_list(address, timeout, lists));
  // Together, because the first sample of a poll expires all those of the previous one.
  for (const Result<raft::WallClocks::Sample>& sample : co_await await_all(loop_, std::move(calls))) {
    if (sample) wall_clocks_.add_sample(*sample);
  }
  std::vector<pb::RevocationList> all_lists;
  std::vector<pb::RevocationList> config_lists;
  for (auto& [address, list] : lists) {
    if (config_member_addresses_.contains(address)) config_lists.push_back(list);
    all_lists.push_back(std::move(list));
  }
  pb::RevocationList confirmed = select_common_entries(config_lists, config_member_addresses_.size() / 2 + 1);
  confirmed.MergeFrom(select_revoked_entries(select_common_entries(all_lists, kMinHolderCount)));
  if (list_.merge_entries(confirmed)) enforce_list();
  static_cast<void>(co_await save_list());
}

Task<Result<raft::WallClocks::Sample>> RevocationService::fetch_list(
    Address address, Duration timeout, std::map<Address, pb::RevocationList>& lists) {
  const MonotonicTime send_time = loop_.now();
  pb::RevocationRequest request;
  request.set_known_digest(list_.get_digest());
  SHOAL_CO_ASSIGN(const pb::RevocationResponse response,
                  co_await call_revocation_service(transport_, address, request, timeout));
  if (response.has_list()) merge_verified_entries(response.list());
  lists[address] = response.list();
  co_return raft::WallClocks::Sample{hash_bytes(address), Duration(response.wall_time()), send_time,
                                     loop_.now()};
}

void RevocationService::merge_verified_entries(const pb::RevocationList& received) {
  const TlsContext& credential = transport_.get_tls_context();
  if (list_.merge_entries(select_authentic_changes(list_authority_keys(credential), list_, received)))
    enforce_list();
  // A previous authority may have leaked, so it cannot reinstate a name.
  authority_history_.merge_certificates(credential, list_, received);
  if (list_.merge_entries(select_authentic_changes(authority_history_.list_authorities(credential, list_),
                                                   list_, select_revoked_entries(received))))
    enforce_list();
}

Task<> RevocationService::serve_request(Peer peer, Bytes body, Responder responder) {
  pb::RevocationResponse response;
  const Status status = co_await execute_request(peer, std::move(body), response);
  set_status(*response.mutable_outcome(), status);
  response.set_wall_time(loop_.get_wall_time_ns());
  responder(encode_message(response));
}

Task<Status> RevocationService::execute_request(Peer peer, Bytes body, pb::RevocationResponse& response) {
  if (is_client_role(peer.role))
    co_return Error{ErrorCode::kAccessDenied, "a client credential cannot use the revocation list"};
  SHOAL_CO_ASSIGN(const auto request, decode_body<pb::RevocationRequest>(body));
  if (peer.role != Role::kAdministrator &&
      (request.has_change() || request.has_renewals() || request.lists_uses()))
    co_return Error{ErrorCode::kAccessDenied, "the request needs an administrator credential"};
  if (request.has_change()) SHOAL_CO_TRY(check_change(peer, request.change()));
  if (request.lists_uses()) list_uses(request, response);
  if (request.has_change() && !request.dry_run()) {
    if (!is_authentic(transport_.get_tls_context(), request.change()))
      co_return Error{ErrorCode::kAccessDenied, "the change has no valid signature of an administrator"};
    if (list_.merge_entry(request.change())) enforce_list();
    co_return co_await save_list();
  }
  if (request.has_renewals()) {
    if (list_.merge_entries(select_authentic_changes(list_authority_keys(transport_.get_tls_context()), list_,
                                                     request.renewals())))
      enforce_list();
    co_return co_await save_list();
  }
  if (request.known_digest() != list_.get_digest()) *response.mutable_list() = export_list();
  co_return {};
}

Status RevocationService::check_change(const Peer& peer, const pb::Revocation& change) const {
  SHOAL_TRY(validate_credential_name(change.name()));
  if (!pb::Revocation::Kind_IsValid(change.kind()))
    return make_error(ErrorCode::kInvalidArgument, "unknown revocation kind {}",
                      static_cast<int>(change.kind()));
  if (change.kind() == pb::Revocation::CREDENTIAL &&
      list_.get_entry(change.kind(), change.name()).version() == 0 &&
      list_.get_entries().ByteSizeLong() >= kMaxListBytes)
    return make_error(ErrorCode::kNotPermitted, "the revocation list is full: max_bytes={}", kMaxListBytes);
  const std::optional<ConnectionInfo> caller = transport_.describe_connection(peer.connection_id);
  if (!caller) return ErrorCode::kUnavailable;
  if (!change.is_revoked()) return {};
  if (const CredentialIdentity& own = transport_.get_credential(); applies_to(change, own)) {
    return make_error(ErrorCode::kNotPermitted,
                      "server {} uses credential {} of authority {}. Replace its credential file first",
                      address_, own.name, own.authority);
  }
  if (applies_to(change, caller->credential)) {
    return make_error(ErrorCode::kNotPermitted,
                      "this command uses credential {} of authority {}. Run it with another administrator "
                      "credential",
                      caller->credential.name, caller->credential.authority);
  }
  return {};
}

void RevocationService::list_uses(const pb::RevocationRequest& request,
                                  pb::RevocationResponse& response) const {
  *response.mutable_server_credential() = encode_identity(transport_.get_credential());
  std::map<CredentialIdentity, std::map<std::string, std::uint32_t>> connection_counts;
  for (const ConnectionInfo& connection : transport_.list_connections()) {
    if (request.has_change() && !applies_to(request.change(), connection.credential)) continue;
    const Result<HostAndPort> address = parse_address(connection.remote_address);
    ++connection_counts[connection.credential][address ? address->host : connection.remote_address];
  }
  for (const auto& [credential, counts_by_host] : connection_counts) {
    pb::CredentialUse& use = *response.add_uses();
    *use.mutable_credential() = encode_identity(credential);
    for (const auto& [host, count] : counts_by_host) {
      use.add_hosts(host);
      use.set_connection_count(use.connection_count() + count);
    }
  }
}

void RevocationService::enforce_list() {
  loop_.get_logger().info("enforcing the revocation list: entry_count={} digest={:016x}", list_.size(),
                          list_.get_digest());
  transport_.set_revocations(std::make_shared<const RevocationList>(list_));
}

pb::RevocationList RevocationService::export_list() {
  authority_history_.add_own_certificates(transport_.get_tls_context());
  pb::RevocationList list = list_.get_entries();
  authority_history_.export_certificates(list);
  return list;
}

std::uint64_t RevocationService::compute_file_digest() const {
  return list_.get_digest() + authority_history_.get_rotation_count();
}

// The background queue runs its jobs in order, so an older list never replaces a newer one.
Task<Status> RevocationService::save_list() {
  authority_history_.add_own_certificates(transport_.get_tls_context());
  const std::uint64_t digest = compute_file_digest();
  if (digest == saved_digest_) co_return {};
  auto write_list = [&disk = disk_, list = export_list()] {
    return write_record_file(disk, kPath, kFormatVersion, list);
  };
  const Status status = co_await run_disk_job(loop_, disk_, DiskQueue::kBackground, std::move(write_list));
  if (status) {
    saved_digest_ = digest;
  } else {
    loop_.get_logger().warn("cannot save the file {}: {}", kPath, status.error().to_string());
  }
  co_return status;
}

}  // namespace shoal
