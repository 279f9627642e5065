// Returns the attributes of those inodes that can be read without waiting, and match the request's filter.
#include "protocol/inode_filter.h"
#include "protocol/protocol_limits.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/record_reads.h"
#include "server/service/serving.h"
#include "state/namespace/leases.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxBatchedAclSize = 128;

// A scan's start costs about 4 point reads, and each of its keys about an eighth of one (journal/find.md).
constexpr std::size_t kMinScannedInodeCount = 8;
constexpr std::size_t kMaxSkippedKeysPerInode = 4;
// Handing a job to another thread costs about as much as a few point reads.
constexpr std::size_t kMinPreloadedInodeCount = 16;

// Calls `function` with each slot's ids, in ascending order. The files of a narrow directory share a slot.
Status visit_slots(const pb::InodeList& inodes, std::invocable<std::span<const InodeId>> auto function) {
  std::vector<InodeId> inode_ids(inodes.inode_ids().begin(), inodes.inode_ids().end());
  std::ranges::sort(inode_ids);
  for (auto begin = inode_ids.begin(); begin != inode_ids.end();) {
    const auto end = std::ranges::upper_bound(begin, inode_ids.end(), get_slot(*begin), {}, get_slot);
    SHOAL_TRY(function(std::span<const InodeId>(begin, end)));
    begin = end;
  }
  return {};
}

KeyRange make_key_range(std::span<const InodeId> inode_ids) {
  return {make_inode_key(inode_ids.front()), make_inode_key(inode_ids.back()) + '\0'};
}

class BatchReader {
 public:
  BatchReader(SetState& state, const pb::SetRequest& request, pb::SetResponse& response)
      : state_(state), request_(request), response_(response) {}

  Status read_slot(std::span<const InodeId> inode_ids) {
    // A prefetch has loaded only the listed keys.
    if (inode_ids.size() >= kMinScannedInodeCount && !state_.store.needs_prefetch())
      SHOAL_TRY(scan_inodes(inode_ids));
    for (const InodeId inode_id : inode_ids) {
      SHOAL_ASSIGN(std::optional<pb::Attributes> attributes,
                   find_settled_attributes(state_, inode_id, get_sender_id(request_)));
      if (attributes) add_attributes(*attributes);
    }
    return {};
  }

 private:
  // Removes the ids that it has passed from `inode_ids`. It stops if other inodes make up most of the range.
  Status scan_inodes(std::span<const InodeId>& inode_ids) {
    const KeyRange range = make_key_range(inode_ids);
    std::size_t skip_allowance = kMinScannedInodeCount;
    return state_.store.scan(range.begin, range.end, [&](std::string_view key, std::string_view value) {
      const InodeId inode_id = parse_inode_id(key);
      const auto [begin, end] = std::ranges::equal_range(inode_ids, inode_id);
      inode_ids = {end, inode_ids.end()};
      if (begin == end) return --skip_allowance != 0;
      skip_allowance += kMaxSkippedKeysPerInode;
      if (is_settled_inode(state_, inode_id, get_sender_id(request_)))
        add_attributes(*parse_record<pb::Inode>(value).mutable_attributes());
      return !inode_ids.empty();
    });
  }

  // The attributes of a striped file can take kilobytes. A client asks separately for those that are omitted.
  void add_attributes(pb::Attributes& attributes) {
    if (!matches_filter(request_.get_many_attributes().filter(), attributes))
      return response_.add_rejected_inode_ids(attributes.inode_id());
    if (attributes.access_acl().size() + attributes.default_acl().size() > kMaxBatchedAclSize) return;
    byte_count_ += attributes.ByteSizeLong();
    if (byte_count_ <= kMaxInodeBatchBytes) *response_.add_many_attributes() = std::move(attributes);
  }

  SetState& state_;
  const pb::SetRequest& request_;
  pb::SetResponse& response_;
  std::size_t byte_count_ = 0;
};

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_items(request, request.get_many_attributes().inode_ids(), get_slot);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  for (const InodeId inode_id : request.get_many_attributes().inode_ids()) reads.add_inode(inode_id);
  static_cast<void>(visit_slots(request.get_many_attributes(), [&](std::span<const InodeId> inode_ids) {
    if (inode_ids.size() >= kMinScannedInodeCount) reads.ranges.push_back(make_key_range(inode_ids));
    return Status();
  }));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  BatchReader reader(context.state, request, context.response);
  return visit_slots(request.get_many_attributes(), std::bind_front(&BatchReader::read_slot, &reader));
}

// The point reads of a search would saturate the event loop (journal/find.md).
Task<Status> serve_batch(SetLeader& leader, LeaderCall& call) {
  const pb::InodeList& inodes = call.request.get_many_attributes();
  Store& store = leader.context.state.store;
  if (inodes.has_filter()) {
    const bool needs_prefetch = store.needs_prefetch();
    std::vector<std::string> keys;
    SHOAL_CO_TRY(visit_slots(inodes, [&](std::span<const InodeId> inode_ids) {
      if (needs_prefetch || inode_ids.size() < kMinScannedInodeCount)
        std::ranges::transform(inode_ids, std::back_inserter(keys), make_inode_key);
      return Status();
    }));
    if (needs_prefetch || keys.size() >= kMinPreloadedInodeCount)
      co_await store.preload_values(std::move(keys));
  }
  co_return co_await serve_read(leader, call);
}

}  // namespace

constinit const Operation kGetManyAttributesOperation{
    .operation_case = pb::SetRequest::kGetManyAttributes,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_batch,
};

}  // namespace shoal
