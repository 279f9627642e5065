#include "routing/layout_service.h"

#include "rpc/message_codec.h"

namespace shoal {

LayoutService::LayoutService(Transport& transport, const VolumeLayout& layout) : transport_(transport) {
  transport_.set_handler(
      Service::kLayout, [this, &layout](const Peer&, const Message& message, Responder responder) {
        const Result<pb::LayoutRequest> request = decode_body<pb::LayoutRequest>(message.body);
        if (!request || !responder) return;
        pb::LayoutResponse response;
        *response.mutable_layout_delta() = layout.get_delta(request->layout_version());
        *response.mutable_usage() = usage_;
        responder(encode_message(response));
      });
}

LayoutService::~LayoutService() { transport_.set_handler(Service::kLayout, nullptr); }

}  // namespace shoal
