#include "routing/revocation_call.h"

#include "protocol/outcome.h"
#include "rpc/message_codec.h"

namespace shoal {

Task<Result<pb::RevocationResponse>> call_revocation_service(Transport& transport, Address address,
                                                             pb::RevocationRequest request,
                                                             Duration timeout) {
  SHOAL_CO_ASSIGN(const Message reply,
                  co_await transport.call(address, Channel::kDefault, Service::kRevocation,
                                          encode_message(request), timeout));
  SHOAL_CO_ASSIGN(pb::RevocationResponse response, decode_body<pb::RevocationResponse>(reply.body));
  SHOAL_CO_TRY(to_status(response.outcome()));
  co_return response;
}

}  // namespace shoal
