// Returns all entries of a narrow directory, or a timestamp at which to list it in pages.
#include "server/admission/reply_size.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"
#include "state/namespace/listing.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.list_narrow_directory()); }

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.locks.push_back({.key = make_inode_key(request.list_narrow_directory()), .is_exclusive = true});
  reads.add_prefix(make_key(Table::kNarrowEntry, request.list_narrow_directory()));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  SHOAL_ASSIGN(const pb::Inode directory, get_directory(context.state, request.list_narrow_directory()));
  if (directory.attributes().directory().spread() == pb::SPREAD_WIDE) return ErrorCode::kDirectoryIsWide;
  context.response.mutable_listing_page()->set_directory_version(
      directory.attributes().directory().modified_at());
  SHOAL_TRY(
      list_narrow_entries(context.state, directory.attributes(), *context.response.mutable_listing_page()));
  return {};
}

Result<std::size_t> estimate_size(const pb::SetRequest& request, SetState& state) {
  SHOAL_ASSIGN(const std::optional<pb::Inode> directory,
               find_directory(state, request.list_narrow_directory()));
  const std::uint32_t entry_count = directory ? directory->attributes().directory().entry_count() : 0;
  return entry_count <= kEntryPageSize ? entry_count * kTypicalEntrySize : 0;
}

}  // namespace

constinit const Operation kListNarrowDirectoryOperation{
    .operation_case = pb::SetRequest::kListNarrowDirectory,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .estimate_reply_size = estimate_size,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
