// Returns entries, inodes and listings ahead of a directory walk. The reply has exactly the
// records on which it grants a short lease, so nothing here waits.
#include <sys/stat.h>

#include "protocol/batch_limits.h"
#include "server/admission/field_validation.h"
#include "server/admission/reply_size.h"
#include "server/service/operation_list.h"
#include "server/service/record_reads.h"
#include "server/service/serving.h"
#include "state/namespace/entries.h"
#include "state/namespace/inodes.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// An inode with larger ACLs, extended attributes or extent lists is read by itself.
constexpr std::size_t kMaxBatchedInodeSize = kKiB;

class BatchReader {
 public:
  BatchReader(SetLeader& leader, LeaderCall& call)
      : leader_(leader),
        state_(leader.context.state),
        call_(call),
        batch_(call.request.read_batch()),
        remaining_entry_count_(batch_.max_listed_entry_count()) {}

  Status read_records() {
    for (const pb::EntryName& name : batch_.names()) {
      SHOAL_ASSIGN(const std::optional<pb::Entry> entry, find_entry(state_, name));
      if (entry) add_entry(name, *entry);
    }
    for (const InodeId inode_id : batch_.inode_ids()) SHOAL_TRY(add_inode(inode_id));
    for (const InodeId directory_id : batch_.listed_directory_ids())
      SHOAL_TRY(add_inode(directory_id, /*is_listed=*/true));
    return {};
  }

 private:
  bool add_entry(const pb::EntryName& name, const pb::Entry& entry) {
    if (!leader_.short_leases.try_grant_entry(name, call_.request.session_id(), call_.connection_id))
      return false;
    pb::BatchEntry& added = *call_.reply.response.add_batch_entries();
    *added.mutable_name() = name;
    *added.mutable_entry() = entry;
    return true;
  }

  Status add_inode(InodeId inode_id, bool is_listed = false) {
    SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state_, inode_id));
    if (!inode || inode->ByteSizeLong() > kMaxBatchedInodeSize ||
        !leader_.short_leases.try_grant_inode(inode->attributes(), call_.request.session_id(),
                                              call_.connection_id)) {
      return {};
    }
    pb::InodeDetails& details = *call_.reply.response.add_inode_details();
    details.set_symlink_target(inode->symlink_target());
    *details.mutable_extended_attributes() = std::move(*inode->mutable_extended_attributes());
    pb::Attributes& attributes = *call_.reply.response.add_many_attributes();
    attributes = std::move(*inode->mutable_attributes());
    if (!attributes.has_directory()) return {};
    if (call_.request.watches_moves())
      leader_.move_announcer.add_watch(inode_id, call_.request.session_id(), call_.connection_id);
    return is_listed ? add_listing(attributes, details) : Status();
  }

  Status add_listing(const pb::Attributes& directory, pb::InodeDetails& details) {
    const std::uint32_t entry_count = directory.directory().entry_count();
    if (entry_count == 0 || entry_count > remaining_entry_count_) return {};
    remaining_entry_count_ -= entry_count;
    std::vector<std::pair<std::string, pb::Entry>> entries;
    SHOAL_TRY(scan_prefix(state_.store, make_key(Table::kNarrowEntry, directory.inode_id()),
                          [&](std::string_view key, std::string_view value) {
                            entries.emplace_back(parse_entry_key(key).name, parse_record<pb::Entry>(value));
                            return true;
                          }));
    if (entries.size() < entry_count) return {};  // The client's own listing reports the omission.
    pb::EntryName name;
    name.set_directory_id(directory.inode_id());
    for (const auto& [entry_name, entry] : entries) {
      pb::NamedEntry& listed = *details.add_entries();
      listed.set_name(entry_name);
      listed.set_inode_id(entry.inode_id());
      listed.set_file_type(entry.file_type());
      if (!batch_.reads_listed_files() && !S_ISDIR(entry.file_type())) continue;
      name.set_name(entry_name);
      if (add_entry(name, entry) && !S_ISDIR(entry.file_type())) SHOAL_TRY(add_inode(entry.inode_id()));
    }
    return {};
  }

  SetLeader& leader_;
  SetState& state_;
  LeaderCall& call_;
  const pb::ReadBatch& batch_;
  std::uint32_t remaining_entry_count_;
};

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const pb::ReadBatch& batch = request.read_batch();
  SHOAL_TRY(validate_limit("name_count", batch.names_size(), kMaxReadBatchEntryCount));
  SHOAL_TRY(validate_limit("inode_count", batch.inode_ids_size() + batch.listed_directory_ids_size(),
                           kMaxReadBatchEntryCount));
  SHOAL_TRY(
      validate_limit("max_listed_entry_count", batch.max_listed_entry_count(), kMaxReadBatchEntryCount));
  for (const pb::EntryName& name : batch.names()) SHOAL_TRY(validate_name(name.name()));
  SHOAL_TRY(validate_items(request, batch.names(), get_entry_slot));
  SHOAL_TRY(validate_items(request, batch.listed_directory_ids(), get_slot));
  return validate_items(request, batch.inode_ids(), get_slot);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::ReadBatch& batch = request.read_batch();
  for (const pb::EntryName& name : batch.names()) reads.keys.push_back(make_entry_key(name));
  for (const InodeId inode_id : batch.inode_ids()) reads.add_inode(inode_id);
  for (const InodeId directory_id : batch.listed_directory_ids()) {
    reads.add_inode(directory_id);
    reads.add_prefix(make_key(Table::kNarrowEntry, directory_id));
  }
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  SHOAL_CO_TRY(BatchReader(leader, call).read_records());
  pb::SetResponse& response = call.reply.response;
  if (!response.batch_entries().empty() || !response.many_attributes().empty())
    leader.short_leases.complete_grant(call.request.session_id(),
                                       *response.mutable_outcome()->mutable_short_lease());
  // The time of the read.
  response.mutable_outcome()->mutable_decision()->set_timestamp(leader.context.state.get_clock());
  leader.file_uses.record_reply(call.connection_id, call.request, response);
  co_return {};
}

Result<std::size_t> estimate_size(const pb::SetRequest& request, SetState& /*state*/) {
  const pb::ReadBatch& batch = request.read_batch();
  const std::size_t record_count =
      batch.names_size() + batch.inode_ids_size() +
      (batch.listed_directory_ids().empty() ? 0 : 2 * batch.max_listed_entry_count());
  return record_count * kTypicalEntrySize;
}

}  // namespace

constinit const Operation kReadBatchOperation{
    .operation_case = pb::SetRequest::kReadBatch,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .estimate_reply_size = estimate_size,
    .serve = serve_request,
};

}  // namespace shoal
