#include "admin/admin_client.h"

#include <fmt/ranges.h>

#include "common/escape.h"
#include "layout/outcome.h"
#include "rpc/message_codec.h"
#include "runtime/async.h"

namespace shoal {
namespace {

constexpr Duration kInitialAttemptTimeout = 1s;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout || code == ErrorCode::kNotLeader;
}

}  // namespace

AdminClient::AdminClient(Transport& transport, std::vector<Address> config_addresses, Duration timeout)
    : transport_(transport), config_addresses_(std::move(config_addresses)), timeout_(timeout) {
  SHOAL_CHECK(!config_addresses_.empty());
}

Task<Result<pb::ConfigResponse>> AdminClient::call(pb::ConfigRequest request) {
  EventLoop& loop = transport_.get_loop();
  request.set_request_id(loop.generate_random() | 1);
  const Message message = encode_message(request);
  const MonotonicTime deadline = loop.now() + timeout_;
  Backoff backoff(loop, 2ms, 200ms);
  Duration attempt_timeout = kInitialAttemptTimeout;
  while (true) {
    Result<pb::ConfigResponse> response = co_await call_once(message, attempt_timeout);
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

Task<Result<pb::ConfigResponse>> AdminClient::call_once(Message request, Duration timeout) {
  if (leader_.empty()) leader_ = config_addresses_[next_index_++ % config_addresses_.size()];
  const Result<Message> reply =
      co_await transport_.call(leader_, Channel::kDefault, Service::kConfig, std::move(request), timeout);
  if (!reply) leader_.clear();
  SHOAL_CO_TRY(reply);
  SHOAL_CO_ASSIGN(pb::ConfigResponse response, decode_body<pb::ConfigResponse>(reply->body));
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
  if (std::ranges::count(config_addresses_, address) == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} is not one of the configuration servers: {}",
                         escape_name(address), fmt::join(config_addresses_, ", "));
  }
  AdminClient member(transport_, {std::move(address)}, timeout_);
  pb::ConfigRequest request;
  request.mutable_export_backup()->set_is_local(true);
  SHOAL_CO_ASSIGN(pb::ConfigResponse response, co_await member.call(std::move(request)));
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

Task<std::vector<Result<pb::NodeStatus>>> fetch_node_statuses(Transport& transport,
                                                              std::vector<Address> addresses,
                                                              Duration timeout) {
  // More TLS handshakes at once would only use up each other's timeouts.
  constexpr std::size_t kMaxConcurrentCallCount = 256;
  std::vector<Task<Result<pb::NodeStatus>>> calls;
  calls.reserve(addresses.size());
  for (Address& address : addresses)
    calls.push_back(fetch_node_status(transport, std::move(address), timeout));
  co_return co_await await_all(transport.get_loop(), std::move(calls), kMaxConcurrentCallCount);
}

}  // namespace shoal
