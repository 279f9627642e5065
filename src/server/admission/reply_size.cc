#include "server/admission/reply_size.h"

#include "server/service/operation.h"

namespace shoal {

bool may_have_large_reply(const pb::SetRequest& request) {
  const Operation& operation = *find_operation(request);
  return operation.estimate_reply_size != nullptr &&
         (operation.has_small_reply == nullptr || !operation.has_small_reply(request));
}

Result<std::size_t> estimate_reply_size(SetState& state, const pb::SetRequest& request) {
  return find_operation(request)->estimate_reply_size(request, state);
}

}  // namespace shoal
