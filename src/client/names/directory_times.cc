// Client::complete_times. Each set records its last change of a wide directory, and the home learns of it
// later. The exact time is the latest of all these.
#include <algorithm>

#include "client/client.h"
#include "client/session.h"
#include "protocol/inode_version.h"
#include "routing/share_holders.h"

namespace shoal {
namespace {

// Raises every share holder's clock to `min_clock`, and records its last change in `session`. Returns the
// least clock.
Task<Result<Timestamp>> poll_sets(Session& session, InodeId directory_id, Timestamp min_clock) {
  pb::SetRequest request;
  request.mutable_get_directory_time()->set_directory_id(directory_id);
  request.mutable_get_directory_time()->set_timestamp(min_clock);
  SHOAL_CO_ASSIGN(const std::vector<SetReply> replies, co_await call_share_holders(session.router, request));
  Timestamp least_clock = UINT64_MAX;
  for (const SetReply& reply : replies) {
    session.record_wide_directory(directory_id, reply.response.outcome().decision());
    least_clock = std::min(least_clock, reply.response.clock());
  }
  co_return least_clock;
}

}  // namespace

Task<Result<Attributes>> Client::complete_times(Attributes attributes) {
  if (!attributes.is_wide) co_return std::move(attributes);
  const InodeId directory_id = attributes.inode_id;
  SHOAL_CO_ASSIGN(const Timestamp least_clock, co_await poll_sets(*session_, directory_id, 0));
  // This uses no lease, because a set may have removed its record after reporting it to the home.
  pb::SetRequest request;
  request.set_get_attributes(directory_id);
  const SetReply reply = co_await session_->router.call_slot(get_slot(directory_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  const pb::Attributes& stored = reply.response.outcome().attributes();
  attributes = session_->import_attributes(stored);
  // Otherwise the next change on a set whose clock is behind would not advance the times.
  const Timestamp timestamp = std::max(get_inode_version(stored), session_->get_last_change(directory_id));
  if (least_clock < timestamp) SHOAL_CO_TRY(co_await poll_sets(*session_, directory_id, timestamp));
  co_return std::move(attributes);
}

}  // namespace shoal
