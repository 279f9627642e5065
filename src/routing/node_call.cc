#include "routing/node_call.h"

#include "layout/outcome.h"
#include "rpc/message_codec.h"

namespace shoal {

Task<Result<pb::NodeResponse>> call_node(Transport& transport, Address address, pb::NodeRequest request,
                                         Duration timeout) {
  SHOAL_CO_ASSIGN(const Message reply, co_await transport.call(address, Channel::kDefault, Service::kNode,
                                                               encode_message(request), timeout));
  SHOAL_CO_ASSIGN(pb::NodeResponse response, decode_body<pb::NodeResponse>(reply.body));
  SHOAL_CO_TRY(to_status(response.outcome()));
  co_return response;
}

Task<Result<pb::NodeStatus>> fetch_node_status(Transport& transport, Address address, Duration timeout) {
  pb::NodeRequest request;
  request.mutable_get_status();
  SHOAL_CO_ASSIGN(pb::NodeResponse response,
                  co_await call_node(transport, std::move(address), request, timeout));
  co_return std::move(*response.mutable_status());
}

}  // namespace shoal
