#include "server/service/spare_service.h"

#include "routing/router.h"
#include "rpc/message_codec.h"
#include "server/admission/request_validation.h"

namespace shoal {

SpareService::SpareService(Transport& transport, const VolumeLayout& layout)
    : transport_(transport), layout_(layout) {
  register_handler();
}

SpareService::~SpareService() { transport_.set_handler(Service::kSet, nullptr); }

void SpareService::register_handler() {
  transport_.set_handler(Service::kSet, [this](const Peer&, const Message& message, Responder responder) {
    pb::SetRequest request;
    // Without a newer layout, the call fails with kUnavailable.
    if (!responder || !decode_request(message.body, request) ||
        layout_.is_other_volume(request.volume_id()) || request.layout_version() >= layout_.get_version())
      return;
    pb::SetResponse response = make_reply(ErrorCode::kNotLeader).response;
    *response.mutable_layout_delta() = layout_.get_delta(request.layout_version());
    responder(encode_message(response));
  });
}

}  // namespace shoal
