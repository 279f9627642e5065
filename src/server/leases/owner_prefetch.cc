#include "server/leases/owner_prefetch.h"

#include <sys/stat.h>

#include "protocol/lease_names.h"
#include "routing/leased_read.h"
#include "rpc/admission_signal.h"
#include "server/admission/conflicts.h"
#include "server/service/operation.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

// Serves `read` for the sender of `call`. Returns the reply if it has a lease that can be a prefetched read.
Task<std::optional<SetReply>> lease_read(SetLeader& leader, const LeaderCall& call, const LeasedRead& read) {
  pb::SetRequest request = make_owner_request(read);
  request.set_slot_epoch(leader.context.state.get_slot_map().find_owner(request.slot()).epoch);
  request.set_session_id(call.request.session_id());
  *request.mutable_lease_request() = call.request.lease_request();
  // The sender must not wait for a record that it has not asked for.
  if (const auto blocker = find_blocker(leader.context.state, request); !blocker || blocker->has_value())
    co_return std::nullopt;
  SetReply reply;
  LeaderCall nested_call{call.connection_id, request, {}, reply};
  const Status status =
      co_await (request.has_read_chunk() ? find_operation(request)->serve : serve_read)(leader, nested_call);
  if (!status || !reply.response.has_lease()) co_return std::nullopt;
  co_return std::move(reply);
}

void add_prefetched_read(const LeasedRead& read, const SetReply& reply, LeaderCall& call) {
  pb::PrefetchedRead& prefetched = *call.reply.response.mutable_lease()->add_prefetched_reads();
  *prefetched.mutable_read() = encode_leased_read(read);
  prefetched.set_key_name(reply.response.lease().key_name());
  *prefetched.mutable_outcome() = reply.response.outcome();
}

Task<> prefetch_file(SetLeader& leader, LeaderCall& call, const pb::Attributes& attributes) {
  const LeasedRead attribute_read{.inode_id = attributes.inode_id(),
                                  .operation = pb::SetRequest::kGetAttributes};
  const LeasedRead content_read{.inode_id = attributes.inode_id(), .operation = pb::SetRequest::kReadChunk};
  // A larger reply would need admission.
  const bool is_small = attributes.size() <= kBaseWindowSize;
  std::optional<SetReply> reply = co_await lease_read(leader, call, is_small ? content_read : attribute_read);
  if (!reply) co_return;
  add_prefetched_read(attribute_read, *reply, call);
  if (is_small) add_prefetched_read(content_read, *reply, call);
  *call.reply.response.mutable_payload_offsets() = reply->response.payload_offsets();
  call.reply.payloads = std::move(reply->payloads);
}

Task<> prefetch_entries(SetLeader& leader, LeaderCall& call, InodeId directory_id) {
  const std::string prefix = make_key(Table::kNarrowEntry, directory_id);
  const auto& marks = leader.context.state.leases.get_marks();
  std::vector<LeasedRead> reads;
  std::size_t mark_count = 0;
  for (auto mark = marks.lower_bound(prefix); mark != marks.end() && mark->first.starts_with(prefix);
       ++mark) {
    const std::string_view name = parse_entry_key(mark->first).name;
    if (name == kDirectoryAttributesName) continue;
    if (++mark_count > LeaseProxy::kMaxPrefetchedEntryCount) co_return;
    if (is_shared_mark(mark->second))
      reads.push_back({directory_id, std::string(name), pb::SetRequest::kLookup});
  }
  for (const LeasedRead& read : reads) {
    if (const std::optional<SetReply> reply = co_await lease_read(leader, call, read))
      add_prefetched_read(read, *reply, call);
  }
}

Task<Status> serve_proxy_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await serve_read(leader, call));
  if (!call.reply.response.has_lease()) co_return {};
  const pb::Attributes& attributes = call.reply.response.outcome().attributes();
  if (call.request.has_lookup()) {
    if (S_ISREG(attributes.mode())) co_await prefetch_file(leader, call, attributes);
  } else if (attributes.has_directory() && attributes.directory().spread() == pb::SPREAD_NARROW) {
    co_await prefetch_entries(leader, call, attributes.inode_id());
  }
  co_return {};
}

}  // namespace

Task<Status> serve_read_with_prefetch(SetLeader& leader, LeaderCall& call) {
  return call.request.lease_request().proxy_set_id() == kNoSet ? serve_read(leader, call)
                                                               : serve_proxy_request(leader, call);
}

}  // namespace shoal
