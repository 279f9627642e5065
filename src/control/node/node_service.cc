#include "control/node/node_service.h"

#include "base/runtime/async.h"
#include "protocol/outcome.h"
#include "routing/node_call.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

constexpr Duration kAnnouncementTimeout = 2s;
constexpr Duration kRelayTimeout = 1s;
constexpr int kMaxProbedAddressCount = 64;

}  // namespace

NodeService::NodeService(Transport& transport, Replica& replica, NodeCallbacks callbacks)
    : transport_(transport),
      replica_(replica),
      callbacks_(std::move(callbacks)),
      stop_reservations_(transport.get_loop()) {
  transport_.set_handler(Service::kNode, [this](const Peer& peer, Message message, Responder responder) {
    tasks_.spawn(serve_request(peer.role, std::move(message.body), std::move(responder)));
  });
}

NodeService::~NodeService() { transport_.set_handler(Service::kNode, nullptr); }

Task<> NodeService::announce_stop() {
  stop_reservations_.mark_stopping();
  if (stop_reservations_.get_first_id() == 0) co_return;
  const pb::NodeStatus status = callbacks_.get_status();
  pb::NodeRequest request;
  request.mutable_reserve_peer_stop()->set_id(stop_reservations_.get_first_id());
  request.mutable_reserve_peer_stop()->set_peer_name(status.name());
  std::vector<Task<Result<pb::NodeResponse>>> calls;
  for (const pb::MemberStatus& peer : status.replica().members()) {
    if (peer.member().id() != status.replica().member_id())
      calls.push_back(call_node(transport_, peer.member().address(), request, kAnnouncementTimeout));
  }
  // A mark that this fails to remove expires.
  co_await await_all(transport_.get_loop(), std::move(calls));
}

Task<Status> NodeService::probe_links(const pb::ProbeLinks& request, pb::NodeStatus& status) {
  if (request.addresses_size() > kMaxProbedAddressCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "address_count={} exceeds {}", request.addresses_size(),
                         kMaxProbedAddressCount);
  }
  const std::vector<Address> addresses(request.addresses().begin(), request.addresses().end());
  const auto nodes = co_await fetch_node_statuses(transport_, addresses, request.timeout_ms() * 1ms);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!nodes[index]) status.add_unreachable_addresses(addresses[index]);
  }
  co_return {};
}

Task<Result<pb::ServerUpdate>> NodeService::relay_heartbeat(const pb::Heartbeat& heartbeat) {
  const Address address = callbacks_.get_config_leader_address();
  if (address.empty()) co_return ErrorCode::kUnavailable;
  pb::ConfigRequest request;
  (*request.mutable_heartbeat() = heartbeat).set_is_relayed(true);
  SHOAL_CO_ASSIGN(const Message reply,
                  co_await transport_.call(address, Channel::kHeartbeat, Service::kConfig,
                                           encode_message(request), kRelayTimeout));
  SHOAL_CO_ASSIGN(const auto response, decode_body<pb::ConfigResponse>(reply.body));
  SHOAL_CO_TRY(to_status(response.outcome()));
  co_return response.update();
}

Task<> NodeService::serve_request(Role role, Bytes body, Responder responder) {
  pb::NodeResponse response;
  const Status status = co_await execute_request(role, std::move(body), response);
  if (!responder) co_return;
  set_status(*response.mutable_outcome(), status);
  if (status.code() == ErrorCode::kNotLeader) response.set_leader_address(replica_.get_leader_address());
  responder(encode_message(response));
}

Task<Status> NodeService::execute_request(Role role, Bytes body, pb::NodeResponse& response) {
  if (role != Role::kServer && role != Role::kAdministrator) {
    co_return Error{ErrorCode::kAccessDenied, "node requests need a server or administrator credential"};
  }
  SHOAL_CO_ASSIGN(const pb::NodeRequest request, decode_body<pb::NodeRequest>(body));
  if (request.has_get_status() || request.has_probe_links()) {
    if (request.has_probe_links())
      SHOAL_CO_TRY(co_await probe_links(request.probe_links(), *response.mutable_status()));
    response.mutable_status()->MergeFrom(callbacks_.get_status());
    stop_reservations_.add_to_status(*response.mutable_status());
  } else if (request.has_probe_log()) {
    co_return to_status(co_await replica_.propose_empty_entry());
  } else if (request.has_relayed_heartbeat()) {
    if (role != Role::kServer)
      co_return Error{ErrorCode::kAccessDenied, "a heartbeat needs a server credential"};
    SHOAL_CO_ASSIGN(*response.mutable_update(), co_await relay_heartbeat(request.relayed_heartbeat()));
  } else if (request.has_reserve_stop()) {
    stop_reservations_.add_to_status(*response.mutable_status());
    co_return stop_reservations_.update_reservation(request.reserve_stop());
  } else if (request.has_reserve_peer_stop()) {
    co_return stop_reservations_.update_reservation(request.reserve_peer_stop());
  } else if (request.has_compare_replicas()) {
    SHOAL_CO_ASSIGN(*response.mutable_comparison(),
                    co_await replica_.compare_replicas(request.compare_replicas().scrub()));
  } else if (request.has_confirm_disk() || request.has_accept_torn_frame()) {
    if (role != Role::kAdministrator)
      co_return Error{ErrorCode::kAccessDenied, "confirming a disk needs an administrator credential"};
    co_return request.has_confirm_disk() ? replica_.confirm_disk(request.confirm_disk())
                                         : replica_.accept_torn_frame(request.accept_torn_frame());
  } else if (request.has_identify_disk() && callbacks_.identify_disk) {
    *response.mutable_identification() = callbacks_.identify_disk(request.identify_disk());
  } else if (request.has_update() && callbacks_.on_update) {
    if (role != Role::kServer)
      co_return Error{ErrorCode::kAccessDenied, "an update needs a server credential"};
    callbacks_.on_update(request.update());
  } else {
    co_return Error{ErrorCode::kUnsupported, "unknown node request"};
  }
  co_return {};
}

}  // namespace shoal
