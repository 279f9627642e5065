#include "tools/admin/revocation.h"

#include <algorithm>

#include "base/runtime/async.h"
#include "routing/revocation_call.h"
#include "rpc/credential_identity.h"
#include "rpc/revocation_signature.h"

namespace shoal {
namespace {

// A reply may list the credentials of 12,000 clients.
constexpr std::size_t kMaxConcurrentCallCount = 128;
// For each request, a server verifies the signatures on its event loop and rewrites its whole list.
constexpr int kRenewalBatchSize = 256;
// Leaves 8 MiB of a server's limit for new names. Further entries stay in force as unverified ones.
constexpr std::size_t kMaxRenewedListBytes = 16 * kMiB;

Task<Status> query_server(Transport& transport, const TlsContext& administrator, Address address,
                          pb::RevocationRequest request, Duration timeout, CredentialSurvey& survey,
                          pb::RevocationList* whole_list) {
  if (whole_list == nullptr) request.set_known_digest(survey.revocations.get_digest());
  SHOAL_CO_ASSIGN(const pb::RevocationResponse response,
                  co_await call_revocation_service(transport, std::move(address), request, timeout));
  survey.revocations.merge_entries(
      select_authentic_changes(list_authority_keys(administrator), survey.revocations, response.list()));
  if (whole_list != nullptr) *whole_list = response.list();
  for (const pb::CredentialUse& use : response.uses()) {
    SHOAL_CO_ASSIGN(const CredentialIdentity credential, decode_identity(use.credential()));
    survey.usages[credential].hosts.insert(use.hosts().begin(), use.hosts().end());
    survey.usages[credential].connection_count += use.connection_count();
  }
  if (!response.has_server_credential()) co_return {};
  SHOAL_CO_ASSIGN(const CredentialIdentity credential, decode_identity(response.server_credential()));
  ++survey.usages[credential].server_count;
  co_return {};
}

bool has_majority(const std::vector<Address>& addresses, const CredentialSurvey& survey) {
  const auto has_succeeded = [&](const Address& address) { return !survey.failures.contains(address); };
  return 2 * std::ranges::count_if(addresses, has_succeeded) > std::ssize(addresses);
}

Task<Result<CredentialSurvey>> query_servers(Transport& transport, const TlsContext& administrator,
                                             const RevocationTargets& targets,
                                             pb::RevocationRequest request) {
  std::vector<Address> addresses = targets.config_addresses;
  std::ranges::copy(targets.storage_addresses, std::back_inserter(addresses));
  CredentialSurvey survey;
  std::vector<Task<Status>> calls;
  calls.reserve(addresses.size());
  std::vector<pb::RevocationList> config_lists(targets.config_addresses.size());
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    calls.push_back(query_server(transport, administrator, addresses[index], request, targets.timeout, survey,
                                 index < config_lists.size() ? &config_lists[index] : nullptr));
  }
  const std::vector<Status> statuses =
      co_await await_all(transport.get_loop(), std::move(calls), kMaxConcurrentCallCount);
  // A majority of the configuration servers controls the cluster, so its entries need no signature.
  survey.revocations.merge_entries(select_common_entries(config_lists, config_lists.size() / 2 + 1));
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    if (statuses[index].code() == ErrorCode::kNotPermitted && request.dry_run())
      co_return statuses[index].error();
    if (!statuses[index]) survey.failures.emplace(addresses[index], statuses[index].error());
  }
  if (survey.failures.empty() || has_majority(targets.config_addresses, survey) ||
      has_majority(targets.storage_addresses, survey))
    co_return survey;
  const bool is_change = request.has_change() && !request.dry_run();
  co_return make_error(ErrorCode::kUnavailable, "{} of {} servers failed{}. The first error: {}",
                       survey.failures.size(), addresses.size(),
                       is_change ? ", so the change may be lost and must be repeated" : "",
                       survey.failures.begin()->second.to_string());
}

Status check_effect(const RevocationChange& change, const RevocationResult& effect, bool is_listed) {
  const std::set<std::string>& hosts = effect.disconnected_hosts;
  if (hosts.size() > change.max_host_count) {
    return make_error(ErrorCode::kNotPermitted,
                      "{} is in use on {} host{}, such as {}; see `shoal credentials list`. Replace the "
                      "credential files there, or pass "
                      "--disconnect-hosts {}",
                      change.name, hosts.size(), hosts.size() == 1 ? "" : "s", *hosts.begin(), hosts.size());
  }
  if (hosts.empty() && !is_listed && !change.allows_unused_name) {
    return make_error(ErrorCode::kNotPermitted,
                      "no connection uses {}. If the name is right, pass --allow-unused", change.name);
  }
  if (!effect.failures.empty() && !change.allows_unreachable_servers) {
    return make_error(ErrorCode::kNotPermitted,
                      "server {} did not answer, and may still use {}. Start it, or pass --allow-unreachable",
                      effect.failures.begin()->first, change.name);
  }
  return {};
}

Result<std::vector<pb::RevocationRequest>> build_renewal_requests(const TlsContext& administrator,
                                                                  const pb::RevocationList& list) {
  std::vector<pb::RevocationRequest> requests;
  std::size_t list_bytes = list.ByteSizeLong();
  for (const pb::Revocation& entry : list.entries()) {
    if (has_preferred_signature(administrator, entry)) continue;
    pb::Revocation renewal = entry;
    renewal.set_version(entry.version() + 1);
    SHOAL_TRY(sign_revocation(administrator, renewal));
    list_bytes = list_bytes + renewal.ByteSizeLong() - entry.ByteSizeLong();
    if (list_bytes > kMaxRenewedListBytes) break;
    if (requests.empty() || requests.back().renewals().entries_size() == kRenewalBatchSize)
      requests.emplace_back();
    *requests.back().mutable_renewals()->add_entries() = std::move(renewal);
  }
  return requests;
}

}  // namespace

Task<Result<CredentialSurvey>> survey_credentials(Transport& transport, TlsContext administrator,
                                                  RevocationTargets targets) {
  pb::RevocationRequest request;
  request.set_lists_uses(true);
  co_return co_await query_servers(transport, administrator, targets, request);
}

Task<Result<RevocationResult>> change_revocation(Transport& transport, TlsContext administrator,
                                                 RevocationTargets targets, RevocationChange change) {
  SHOAL_CO_TRY(validate_credential_name(change.name));
  pb::RevocationRequest request;
  pb::Revocation& entry = *request.mutable_change();
  entry.set_kind(change.kind);
  entry.set_name(change.name);
  entry.set_is_revoked(change.is_revoked);
  request.set_dry_run(true);
  request.set_lists_uses(change.is_revoked);
  SHOAL_CO_ASSIGN(const CredentialSurvey survey,
                  co_await query_servers(transport, administrator, targets, request));
  RevocationResult result{.failures = survey.failures};
  for (const auto& [credential, usage] : survey.usages)
    result.disconnected_hosts.insert(usage.hosts.begin(), usage.hosts.end());
  const std::uint64_t version = survey.revocations.get_entry(change.kind, change.name).version();
  const bool has_server_connection = std::ranges::any_of(survey.usages, [](const auto& item) {
    return item.first.role == Role::kServer && item.second.connection_count > 0;
  });
  if (change.is_revoked) {
    // Each server checks its own credential. For one that does not answer, its connections are the evidence.
    change.allows_unreachable_servers |= change.kind == pb::Revocation::CREDENTIAL && !has_server_connection;
    SHOAL_CO_TRY(check_effect(change, result, /*is_listed=*/version != 0));
  } else if (version == 0) {
    co_return make_error(ErrorCode::kNotFound, "{} is not revoked", change.name);
  }
  result.may_name_server = change.kind == pb::Revocation::CREDENTIAL && change.is_revoked &&
                           (has_server_connection || result.disconnected_hosts.empty());
  if (change.is_dry_run) co_return result;
  // Servers verify no signature of a previous authority once it is revoked and pruned.
  if (change.kind == pb::Revocation::AUTHORITY && change.is_revoked) {
    SHOAL_CO_ASSIGN(const auto renewal_requests,
                    build_renewal_requests(administrator, survey.revocations.get_entries()));
    for (const pb::RevocationRequest& renewal_request : renewal_requests)
      SHOAL_CO_TRY(co_await query_servers(transport, administrator, targets, renewal_request));
  }
  // The time also orders this change after one that only unreachable servers have.
  entry.set_version(std::max(version + 1, transport.get_loop().get_wall_time_ns()));
  SHOAL_CO_TRY(sign_revocation(administrator, entry));
  request.set_dry_run(false);
  request.set_lists_uses(false);
  SHOAL_CO_ASSIGN(const CredentialSurvey applied,
                  co_await query_servers(transport, administrator, targets, request));
  result.failures = applied.failures;
  co_return result;
}

}  // namespace shoal
