#include "client/cache/recall_dispatcher.h"

#include <absl/container/node_hash_map.h>

#include "rpc/message_codec.h"

namespace shoal {
namespace {

using HandlerMap = absl::flat_hash_map<std::uint64_t, RecallSubscription::RecallHandler>;

// A Transport and its sessions belong to one thread.
absl::node_hash_map<Transport*, HandlerMap>& get_handlers_by_transport() {
  thread_local absl::node_hash_map<Transport*, HandlerMap> handlers;
  return handlers;
}

}  // namespace

RecallSubscription::RecallSubscription(Transport& transport, std::uint64_t session_id, RecallHandler handler)
    : transport_(transport), session_id_(session_id) {
  HandlerMap& handlers = get_handlers_by_transport()[&transport];
  handlers.emplace(session_id, std::move(handler));
  if (handlers.size() > 1) return;
  transport.set_handler(Service::kClient, [&handlers](const Peer&, const Message& message, Responder) {
    const Result<pb::Recall> recall = decode_body<pb::Recall>(message.body);
    const auto position = recall ? handlers.find(recall->session_id()) : handlers.end();
    if (position != handlers.end()) position->second(*recall);
  });
}

RecallSubscription::~RecallSubscription() {
  HandlerMap& handlers = get_handlers_by_transport()[&transport_];
  handlers.erase(session_id_);
  if (!handlers.empty()) return;
  transport_.set_handler(Service::kClient, nullptr);
  get_handlers_by_transport().erase(&transport_);
}

}  // namespace shoal
