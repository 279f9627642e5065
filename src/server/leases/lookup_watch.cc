#include "server/leases/lookup_watch.h"

#include <sys/stat.h>

#include "protocol/inode_version.h"
#include "rpc/admission_signal.h"
#include "server/service/operation.h"

namespace shoal {

Task<> add_watch_and_content(SetLeader& leader, LeaderCall& call) {
  pb::SetResponse& response = call.reply.response;
  const pb::Attributes& attributes = response.outcome().attributes();
  const InodeId inode_id = attributes.inode_id();
  // A larger reply would need admission. The lease proves that no change is in progress.
  if (!response.outcome().short_lease().covers_outcome() || !S_ISREG(attributes.mode()) ||
      attributes.size() > kBaseWindowSize || attributes.is_suspect() ||
      leader.watches.get_expiry_time({inode_id, call.request.session_id()}) > leader.context.loop.now())
    co_return;
  pb::SetRequest request;
  request.mutable_read_chunk()->set_inode_id(inode_id);
  request.mutable_read_chunk()->set_length(attributes.size());
  request.set_slot(get_slot(inode_id));
  request.set_slot_epoch(leader.context.state.get_slot_map().find_owner(request.slot()).epoch);
  request.set_session_id(call.request.session_id());
  request.mutable_watch_interest()->add_sequences(call.request.watch_interest().sequences(0));
  if (leader.file_watches.needs_record(request)) co_return;
  SetReply reply;
  LeaderCall nested_call{call.connection_id, request, {}, reply};
  const Status status = co_await find_operation(request)->serve(leader, nested_call);
  const pb::Outcome& outcome = reply.response.outcome();
  if (!status || outcome.watch_epoch() != 0 ||
      get_inode_version(outcome.attributes()) != get_inode_version(attributes))
    co_return;
  response.set_chunk_epoch(reply.response.chunk_epoch());
  *response.mutable_payload_offsets() = reply.response.payload_offsets();
  call.reply.payloads = std::move(reply.payloads);
}

}  // namespace shoal
