#include "tools/admin/activity_survey.h"

#include <algorithm>
#include <functional>
#include <set>

#include "base/runtime/async.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxConcurrentCallCount = 256;
constexpr int kIdentityBatchSize = 1024;
// The first requests to a new leader would otherwise count as a high rate.
constexpr double kMinPeriodSeconds = 1;

void add_load(LoadRates& rates, const pb::Load& load, double period_seconds) {
  rates.requests_per_second += static_cast<double>(load.request_count()) / period_seconds;
  rates.read_bytes_per_second += static_cast<double>(load.read_bytes()) / period_seconds;
  rates.written_bytes_per_second += static_cast<double>(load.written_bytes()) / period_seconds;
}

// Returns the errors of the sets that have not answered.
Task<std::map<SetId, Error>> call_all_sets(
    Router& router, pb::SetRequest request,
    std::function<void(SetId, const pb::SetResponse&)> handle_response) {
  std::map<SetId, Error> errors;
  const auto call_set = [&](SetId set_id) -> Task<Status> {
    const SetReply reply = co_await router.call_set(set_id, request);
    if (reply.get_status()) {
      handle_response(set_id, reply.response);
    } else if (!router.get_layout().is_removed(set_id)) {
      errors.emplace(set_id, reply.get_status().error());
    }
    co_return {};
  };
  for (std::set<SetId> called_ids;;) {
    std::vector<Task<Status>> calls;
    for (const SetId set_id : router.get_layout().list_current_sets()) {
      if (called_ids.insert(set_id).second) calls.push_back(call_set(set_id));
    }
    if (calls.empty()) co_return errors;
    co_await await_all(router.get_loop(), std::move(calls), kMaxConcurrentCallCount);
  }
}

}  // namespace

void VolumeActivity::add_report(SetId set_id, const pb::ActivityReport& report) {
  const double period_seconds = std::max(report.period_ms() / 1000.0, kMinPeriodSeconds);
  add_load(total, report.load(), period_seconds);
  add_load(sets[set_id], report.load(), period_seconds);
  for (const pb::KeyedLoad& user : report.users()) add_load(users[user.key()], user.load(), period_seconds);
  for (const pb::KeyedLoad& directory : report.directories())
    add_load(directories[directory.key()], directory.load(), period_seconds);
  for (const pb::ClientActivity& client : report.clients()) {
    ClientSummary& summary = clients[client.client_id()];
    add_load(summary.rates, client.load(), period_seconds);
    if (client.has_idle_ms())
      summary.idle_time =
          std::min<Duration>(summary.idle_time.value_or(Duration::max()), client.idle_ms() * 1ms);
    summary.read_lease_count += client.read_lease_count();
    summary.write_lease_count += client.write_lease_count();
    summary.page_lease_count += client.page_lease_count();
    summary.lock_count += client.lock_count();
    if (client.has_identity()) summary.identity_set_id = set_id;
    summary.has_ended |= client.has_ended();
  }
}

Status VolumeActivity::check_any_report() const {
  if (!sets.empty() || unavailable_sets.empty()) return {};
  const Error& error = unavailable_sets.begin()->second;
  return make_error(error.code, "no replica set answered: {}", error.to_string());
}

Task<VolumeActivity> survey_activity(Router& router, bool counts_leases_and_locks) {
  pb::SetRequest request;
  request.mutable_get_activity()->set_counts_leases_and_locks(counts_leases_and_locks);
  VolumeActivity activity{.counts_leases_and_locks = counts_leases_and_locks};
  activity.unavailable_sets = co_await call_all_sets(
      router, std::move(request), [&activity](SetId set_id, const pb::SetResponse& response) {
        activity.add_report(set_id, response.activity());
      });
  co_return activity;
}

Task<ClientIdentities> fetch_identities(Router& router, const VolumeActivity& activity,
                                        std::vector<ClientId> client_ids) {
  std::map<SetId, std::vector<pb::SetRequest>> batches;
  for (const ClientId client_id : client_ids) {
    std::vector<pb::SetRequest>& requests = batches[activity.clients.at(client_id).identity_set_id];
    if (requests.empty() || requests.back().describe_clients().client_ids_size() == kIdentityBatchSize)
      requests.emplace_back();
    requests.back().mutable_describe_clients()->add_client_ids(client_id);
  }
  batches.erase(kNoSet);
  std::vector<Task<SetReply>> calls;
  for (auto& [set_id, requests] : batches) {
    for (pb::SetRequest& request : requests) calls.push_back(router.call_set(set_id, std::move(request)));
  }
  ClientIdentities identities;
  for (SetReply& reply : co_await await_all(router.get_loop(), std::move(calls), kMaxConcurrentCallCount)) {
    for (pb::ClientIdentity& identity : *reply.response.mutable_client_identities())
      identities[identity.client_id()].Swap(&identity);
  }
  co_return identities;
}

Task<bool> may_client_exist(Router& router, ClientId client_id) {
  pb::SetRequest request;
  request.mutable_describe_clients()->add_client_ids(client_id);
  bool is_known = false;
  const std::map<SetId, Error> errors =
      co_await call_all_sets(router, std::move(request), [&is_known](SetId, const pb::SetResponse& response) {
        is_known |= !response.client_identities().empty();
      });
  if (is_known || !errors.empty()) co_return true;
  // A new leader knows the holders of locks before their descriptions.
  co_return (co_await survey_activity(router, /*counts_leases_and_locks=*/true)).clients.contains(client_id);
}

}  // namespace shoal
