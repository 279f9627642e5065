#include "namespace/wide_directories.h"

#include "common/safety_rule.h"
#include "namespace/inodes.h"
#include "namespace/listing.h"
#include "namespace/records.h"

namespace shoal {
namespace {

// Directories share detach times, so that removed directories leave no records.
constexpr std::uint64_t kDetachBucketCount = 4093;

std::string make_detach_time_key(InodeId directory_id) {
  return make_key(Table::kDetachTime, static_cast<std::uint16_t>(directory_id % kDetachBucketCount));
}

bool is_current(SetState& state, const pb::Attachment& attachment) {
  return attachment.requested_at() >= state.get_identity().last_acquired_at() &&
         attachment.requested_at() >=
             get_integer_record(state.store, make_detach_time_key(attachment.directory_id()));
}

}  // namespace

bool is_attached(SetState& state, InodeId directory_id) {
  return get_integer_record(state.store, make_key(Table::kAttachment, directory_id)) >
         state.get_identity().last_acquired_at();
}

void attach_directory(SetState& state, const pb::Attachment& attachment) {
  if (!is_current(state, attachment) && is_enforced(SafetyRule::kFenceAttach)) return;
  state.store.put(make_key(Table::kAttachment, attachment.directory_id()), encode_integer(state.get_clock()));
}

bool has_wide_entries(SetState& state, InodeId directory_id, const SlotSet& slots) {
  bool is_found = false;
  scan_entries(state, Table::kWideEntry, {.directory_id = directory_id}, slots,
               [&](std::string_view /*key*/, std::string_view /*value*/) {
                 is_found = true;
                 return false;
               });
  return is_found;
}

Status detach_directory(SetState& state, InodeId directory_id, const SlotSet& slots) {
  if (has_wide_entries(state, directory_id, slots)) return ErrorCode::kNotEmpty;
  state.store.remove(make_key(Table::kAttachment, directory_id));
  state.store.put(make_detach_time_key(directory_id), encode_integer(state.get_clock()));
  return {};
}

void begin_widening(SetState& state, InodeId directory_id) {
  state.widening_candidates.erase(directory_id);
  Result<pb::Inode> inode = get_directory(state, directory_id);
  if (!inode || inode->attributes().directory().spread() != pb::SPREAD_NARROW) return;
  // A prepared removal has relied on the directory being narrow.
  if (state.transactions.find_conflict({make_inode_key(directory_id), false}) != nullptr) return;
  inode->mutable_attributes()->mutable_directory()->set_spread(pb::SPREAD_WIDENING);
  put_inode(state, *inode);
  state.store.put(make_key(Table::kWidening, directory_id), {});
  state.widening_directories.insert(directory_id);
}

void export_entries(SetState& state, InodeId directory_id, const SlotSet& slots,
                    google::protobuf::RepeatedPtrField<pb::NamedEntry>& entries) {
  scan_entries(state, Table::kNarrowEntry, {.directory_id = directory_id}, slots,
               [&](std::string_view key, std::string_view value) {
                 const auto entry = parse_record<pb::Entry>(value);
                 pb::NamedEntry& added = *entries.Add();
                 added.set_name(std::string(parse_entry_key(key).name));
                 added.set_inode_id(entry.inode_id());
                 added.set_file_type(entry.file_type());
                 return true;
               });
}

Status install_entries(SetState& state, const pb::InstallEntries& request) {
  const InodeId directory_id = request.attachment().directory_id();
  if (is_enforced(SafetyRule::kFenceWideningInstall)) {
    // Any attachment shows that widening has finished, and that the entries may have changed since.
    if (state.store.find(make_key(Table::kAttachment, directory_id))) return {};
    if (!is_current(state, request.attachment())) return ErrorCode::kUnavailable;
  }
  for (const pb::NamedEntry& named_entry : request.entries()) {
    pb::Entry entry;
    entry.set_inode_id(named_entry.inode_id());
    entry.set_file_type(named_entry.file_type());
    const EntryKeyParts parts{directory_id, hash_name(directory_id, named_entry.name()), named_entry.name()};
    put_record(state.store, make_entry_key(Table::kWideEntry, parts), entry);
  }
  return {};
}

Status finish_widening(SetState& state, InodeId directory_id) {
  if (!state.leases.list_keys(make_key(Table::kNarrowEntry, directory_id)).empty())
    return ErrorCode::kConflict;
  if (state.widening_directories.erase(directory_id) == 0) return {};
  state.store.remove(make_key(Table::kWidening, directory_id));
  std::vector<std::string> entry_keys;
  scan_prefix(state.store, make_key(Table::kNarrowEntry, directory_id),
              [&](std::string_view key, std::string_view) {
                entry_keys.emplace_back(key);
                return true;
              });
  for (const std::string& key : entry_keys) state.store.remove(key);
  update_inode(state, directory_id, [](pb::Inode& inode) {
    pb::DirectoryState& directory = *inode.mutable_attributes()->mutable_directory();
    directory.set_spread(pb::SPREAD_WIDE);
    directory.clear_entry_count();
    directory.clear_created_count();
  });
  return {};
}

void touch_directories(SetState& state, const pb::TouchDirectories& request) {
  for (const pb::DirectoryTime& time : request.times()) {
    Result<pb::Inode> inode = get_directory(state, time.directory_id());
    if (!inode) continue;
    update_modification_time(*inode->mutable_attributes(), time.timestamp());
    put_inode(state, *inode);
  }
}

}  // namespace shoal
