#include "tools/admin/admin_client.h"

#include <fmt/ranges.h>

#include "base/common/escape.h"
#include "base/runtime/async.h"
#include "protocol/outcome.h"
#include "routing/config_discovery.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

constexpr Duration kInitialAttemptTimeout = 1s;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout || code == ErrorCode::kNotLeader;
}

}  // namespace

AdminClient::AdminClient(Transport& transport, std::vector<Address> config_addresses, Duration timeout,
                         std::vector<Address> server_addresses)
    : transport_(transport),
      config_addresses_(std::move(config_addresses)),
      server_addresses_(std::move(server_addresses)),
      timeout_(timeout) {
  SHOAL_CHECK(!config_addresses_.empty());
}

Task<> AdminClient::discover_store() {
  const ConfigDiscovery discovery = co_await discover_config_store(
      transport_, {.config_addresses = config_addresses_,
                   .server_addresses = server_addresses_,
                   .call_timeout = std::min(timeout_, kInitialAttemptTimeout)});
  merge_addresses(config_addresses_, discovery.config_addresses);
  if (discovery.leader_address) leader_ = *discovery.leader_address;
}

Task<Result<pb::ConfigResponse>> AdminClient::call(pb::ConfigRequest request) {
  return repeat_call({}, std::move(request));
}

Task<Result<pb::ConfigResponse>> AdminClient::repeat_call(Address address, pb::ConfigRequest request) {
  EventLoop& loop = transport_.get_loop();
  request.set_request_id(loop.generate_random() | 1);
  const Message message = encode_message(request);
  const MonotonicTime deadline = loop.now() + timeout_;
  Backoff backoff(loop, 2ms, 200ms);
  Duration attempt_timeout = kInitialAttemptTimeout;
  while (true) {
    Result<pb::ConfigResponse> response = co_await call_once(address, message, attempt_timeout);
    const bool is_lost_race = response.code() == ErrorCode::kConflict && !request.has_expected_version();
    if (!is_transient(response.code()) && !is_lost_race) co_return response;
    if (response.code() == ErrorCode::kTimeout) attempt_timeout += kInitialAttemptTimeout;
    if (loop.now() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "the configuration store ({}) did not answer within {} ms; last error: {}",
                           fmt::join(config_addresses_, ", "), timeout_ / 1ms, response.error().to_string());
    }
    co_await backoff.wait();
  }
}

Task<Result<pb::ConfigResponse>> AdminClient::call_once(Address address, Message request, Duration timeout) {
  if (address.empty()) {
    if (leader_.empty()) co_await discover_store();
    // The leader may be too slow for a discovery, whose timeout does not grow.
    if (leader_.empty()) leader_ = config_addresses_[next_index_++ % config_addresses_.size()];
    address = leader_;
  }
  const Result<Message> reply =
      co_await transport_.call(address, Channel::kDefault, Service::kConfig, std::move(request), timeout);
  if (!reply) leader_.clear();
  SHOAL_CO_TRY(reply);
  SHOAL_CO_ASSIGN(pb::ConfigResponse response, decode_body<pb::ConfigResponse>(reply->body));
  if (const auto& members = response.config_membership().addresses(); !members.empty()) {
    member_addresses_.assign(members.begin(), members.end());
    merge_addresses(config_addresses_, members);
  }
  const Status status = to_status(response.outcome());
  if (is_transient(status.code())) leader_ = response.leader_address();
  SHOAL_CO_TRY(status);
  co_return response;
}

Task<Result<pb::ClusterStatus>> AdminClient::get_status() {
  pb::ConfigRequest request;
  request.mutable_get_status();
  SHOAL_CO_ASSIGN(pb::ConfigResponse response, co_await call(std::move(request)));
  co_return std::move(*response.mutable_status());
}

Task<Result<std::string>> AdminClient::export_backup() {
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await get_status());
  if (!status.has_volume())
    co_return make_error(ErrorCode::kNotFound, "the configuration store has no volume");
  pb::ConfigRequest request;
  request.mutable_export_backup();
  SHOAL_CO_ASSIGN(pb::ConfigResponse response, co_await call(std::move(request)));
  co_return std::move(*response.mutable_backup());
}

Task<Result<std::string>> AdminClient::export_backup_from(Address address) {
  co_await discover_store();
  if (std::ranges::count(config_addresses_, address) == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} is not one of the configuration servers: {}",
                         escape_name(address), fmt::join(config_addresses_, ", "));
  }
  pb::ConfigRequest request;
  request.mutable_export_backup()->set_is_local(true);
  SHOAL_CO_ASSIGN(pb::ConfigResponse response, co_await repeat_call(std::move(address), std::move(request)));
  co_return std::move(*response.mutable_backup());
}

Task<Result<VolumeLayout>> AdminClient::fetch_layout() {
  SHOAL_CO_ASSIGN(std::string backup, co_await export_backup());
  SHOAL_CO_ASSIGN(const auto snapshot, decode_body<pb::ChecksummedRecord>(Bytes(std::move(backup))));
  SHOAL_CO_ASSIGN(const auto configuration, decode_body<pb::ConfigurationChange>(Bytes(snapshot.content())));
  VolumeLayout layout;
  layout.merge(configuration.layout());
  co_return layout;
}

}  // namespace shoal
