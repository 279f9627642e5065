#include "fake_volume.h"

#include "protocol/outcome.h"
#include "rpc/message_codec.h"
#include "state/namespace/records.h"
#include "tools/fsck/namespace_check.h"
#include "tools/fsck/ownership_check.h"
#include "tools/fsck/usage_check.h"

namespace shoal {
namespace {

pb::Inode make_inode(std::uint32_t mode) {
  pb::Inode inode;
  inode.mutable_attributes()->set_mode(mode);
  inode.mutable_attributes()->set_link_count(1);
  return inode;
}

pb::Inode make_directory(InodeId parent_id, pb::Spread spread) {
  pb::Inode inode = make_inode(S_IFDIR | 0755);
  inode.mutable_attributes()->mutable_directory()->set_parent_id(parent_id);
  inode.mutable_attributes()->mutable_directory()->set_spread(spread);
  return inode;
}

}  // namespace

FakeVolume::FakeVolume()
    : transport_(simulation_.add_machine("admin:1", Role::kAdministrator).start_process().get_transport()) {
  pb::LayoutDelta layout;
  layout.set_version(1);
  for (SetId set_id = 1; set_id <= kSetCount; ++set_id) {
    const Address address = fmt::format("server-{}:1", set_id);
    pb::ReplicaSet& replica_set = *layout.add_replica_sets();
    replica_set.set_id(set_id);
    replica_set.set_version(1);
    replica_set.add_servers()->set_address(address);
    const Interval slots{(set_id - 1) * kSlotCount / kSetCount, set_id * kSlotCount / kSetCount};
    *descriptions_[set_id].mutable_identity()->add_assignments() = *layout.add_assignments() =
        make_assignment(slots, {set_id, 1, 1});
    simulation_.add_machine(address).start_process().get_transport().set_handler(
        Service::kSet, [this, set_id](const Peer& /*peer*/, Message request, Responder respond) {
          respond(encode_message(handle_request(set_id, *decode_body<pb::SetRequest>(request.body))));
        });
  }
  layout_.merge(layout);
  pb::Inode root = make_directory(kRootInodeId, pb::SPREAD_WIDE);
  root.mutable_attributes()->set_inode_id(kRootInodeId);
  records_[make_inode_key(kRootInodeId)] = root.SerializeAsString();
}

InodeId FakeVolume::add_inode(InodeId parent_id, const std::string& name, pb::Inode inode) {
  const InodeId inode_id = get_first_hash(get_slot(hash_name(parent_id, name))) | ++last_id_;
  inode.mutable_attributes()->set_inode_id(inode_id);
  records_[make_inode_key(inode_id)] = inode.SerializeAsString();
  add_entry(parent_id, name, inode_id, inode.attributes().mode() & S_IFMT);
  return inode_id;
}

InodeId FakeVolume::add_directory(InodeId parent_id, const std::string& name, pb::Spread spread) {
  return add_inode(parent_id, name, make_directory(parent_id, spread));
}

InodeId FakeVolume::add_file(InodeId parent_id, const std::string& name, std::uint32_t size) {
  const InodeId inode_id = add_inode(parent_id, name, make_inode(S_IFREG | 0644));
  if (size > 0)
    edit_inode(inode_id,
               [&](pb::Inode& inode) { add_extent(*inode.mutable_first_chunk(), get_slot(inode_id), size); });
  return inode_id;
}

void FakeVolume::add_extent(pb::Chunk& chunk, Slot slot, std::uint32_t size) {
  pb::Extent& extent = *chunk.add_extents();
  extent.set_length(size);
  extent.set_blob_id(++last_id_);
  records_[make_blob_key(slot, last_id_)] = std::to_string(size);
}

void FakeVolume::add_chunk(InodeId inode_id, ChunkIndex chunk_index) {
  pb::Chunk chunk;
  add_extent(chunk, get_chunk_slot(inode_id, chunk_index), kChunkSize);
  records_[make_chunk_key(inode_id, chunk_index)] = chunk.SerializeAsString();
  edit_attributes(inode_id, [chunk_index](pb::Attributes& attributes) {
    IntervalSet reserved(attributes.stripes().reserved_bounds());
    reserved.add(chunk_index);
    *attributes.mutable_stripes()->mutable_reserved_bounds() = reserved.to_bounds();
  });
}

std::string FakeVolume::get_entry_key(InodeId parent_id, const std::string& name) const {
  const bool is_wide = get_inode(parent_id).attributes().directory().spread() == pb::SPREAD_WIDE;
  return make_entry_key(is_wide ? Table::kWideEntry : Table::kNarrowEntry,
                        {parent_id, hash_name(parent_id, name), name});
}

void FakeVolume::change_entry_count(InodeId directory_id, int difference) {
  edit_attributes(directory_id, [this, difference](pb::Attributes& attributes) {
    pb::DirectoryState& directory = *attributes.mutable_directory();
    if (directory.spread() == pb::SPREAD_WIDE) return;
    directory.set_entry_count(directory.entry_count() + difference);
    attributes.set_change_time(static_cast<std::int64_t>(clock_));
  });
}

void FakeVolume::add_entry(InodeId parent_id, const std::string& name, InodeId inode_id,
                           std::uint32_t file_type) {
  pb::Entry entry;
  entry.set_inode_id(inode_id);
  entry.set_file_type(file_type);
  entry.set_created_at(clock_);
  records_[get_entry_key(parent_id, name)] = entry.SerializeAsString();
  change_entry_count(parent_id, 1);
}

void FakeVolume::remove_entry(InodeId parent_id, const std::string& name) {
  SHOAL_CHECK(records_.erase(get_entry_key(parent_id, name)) == 1);
  change_entry_count(parent_id, -1);
}

std::string FakeVolume::add_intent() {
  pb::Intent intent;
  intent.mutable_step()->set_drop_link(kRootInodeId);
  intent.set_prepared_at(clock_);
  std::string key = make_intent_prefix(get_slot(kRootInodeId), {1, 1});
  records_[key] = intent.SerializeAsString();
  return key;
}

pb::Inode FakeVolume::get_inode(InodeId inode_id) const {
  return parse_record<pb::Inode>(records_.at(make_inode_key(inode_id)));
}

void FakeVolume::edit_inode(InodeId inode_id, const std::function<void(pb::Inode&)>& edit) {
  pb::Inode inode = get_inode(inode_id);
  edit(inode);
  records_[make_inode_key(inode_id)] = inode.SerializeAsString();
}

void FakeVolume::edit_attributes(InodeId inode_id, const std::function<void(pb::Attributes&)>& edit) {
  edit_inode(inode_id, [&edit](pb::Inode& inode) { edit(*inode.mutable_attributes()); });
}

std::string FakeVolume::get_blob_key(InodeId inode_id) const {
  return make_blob_key(get_slot(inode_id), get_inode(inode_id).first_chunk().extents(0).blob_id());
}

void FakeVolume::scan_records(SetId set_id, const pb::ScanRecords& request, pb::SetResponse& response) const {
  for (auto record = records_.lower_bound(request.begin()); record != records_.lower_bound(request.end());
       ++record) {
    if (std::cmp_equal(response.records_size(), request.limit())) return response.set_next_key(record->first);
    if (layout_.get_slot_map().find_owner(*find_record_slot(record->first, record->second)).set_id != set_id)
      continue;
    pb::Record& added = *response.add_records();
    added.set_key(record->first);
    added.set_value(record->second);
  }
}

pb::SetResponse FakeVolume::handle_request(SetId set_id, const pb::SetRequest& request) {
  if (mutate_) {
    ++clock_;
    mutate_();
  }
  pb::SetResponse response;
  response.set_clock(clock_);
  if (request.has_scan_records()) scan_records(set_id, request.scan_records(), response);
  if (request.has_describe_set()) {
    pb::SetDescription& description = *response.mutable_description() = descriptions_[set_id];
    description.mutable_counters()->set_clock(clock_);
    description.mutable_counters()->set_last_id(last_id_);
  }
  const auto find_attributes = [this](InodeId inode_id) -> std::optional<pb::Attributes> {
    const auto record = records_.find(make_inode_key(inode_id));
    pb::Inode inode;
    if (record == records_.end() || !inode.ParseFromString(record->second)) return std::nullopt;
    return inode.attributes();
  };
  for (const InodeId inode_id : request.get_many_attributes().inode_ids()) {
    if (const auto attributes = find_attributes(inode_id)) *response.add_many_attributes() = *attributes;
  }
  if (request.has_get_attributes()) {
    const auto attributes = find_attributes(request.get_attributes());
    if (attributes) *response.mutable_outcome()->mutable_attributes() = *attributes;
    set_status(*response.mutable_outcome(), attributes ? Status() : ErrorCode::kNotFound);
  }
  return response;
}

FsckReport FakeVolume::run_fsck(FsckOptions options) {
  Router router(transport_, layout_, {});
  FsckReport report;
  const auto fetch_layout = [this]() -> Task<Result<VolumeLayout>> { co_return layout_; };
  SHOAL_CHECK(simulation_.run_task(fsck::check_ownership(router, fetch_layout, options, report)));
  SHOAL_CHECK(simulation_.run_task(fsck::check_namespace(router, options, report)));
  SHOAL_CHECK(simulation_.run_task(fsck::check_project_usage(router, options, report)));
  return report;
}

}  // namespace shoal
