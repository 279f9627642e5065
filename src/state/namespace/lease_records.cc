#include "state/namespace/lease_records.h"

#include <functional>

#include "base/common/safety_rule.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

std::string make_record_key(const pb::LeaseRecord& record) {
  return record.inode_id() == kProxyClientsId
             ? make_key(Table::kProxyClient, record.holder_id())
             : make_key(Table::kLeaseRecord, record.inode_id(), record.holder_id());
}

}  // namespace

Status LeaseRecords::load_proxy_clients() {
  records_.erase(records_.begin(), get_inode_items(records_, kProxyClientsId).end());
  return scan_prefix(store_, make_key(Table::kProxyClient),
                     std::bind_front(&LeaseRecords::load_record, this));
}

Status LeaseRecords::load_slot_records(const SlotSet& owned_slots) {
  records_.erase(get_inode_items(records_, kProxyClientsId).end(), records_.end());
  writers_.clear();
  write_lease_holders_.clear();
  return scan_owned_records(store_, Table::kLeaseRecord, owned_slots,
                            std::bind_front(&LeaseRecords::load_record, this));
}

bool LeaseRecords::load_record(std::string_view /*key*/, std::string_view value) {
  const auto record = parse_record<pb::LeaseRecord>(value);
  index_record(records_[{record.inode_id(), record.holder_id()}] = record);
  return true;
}

void LeaseRecords::index_record(const pb::LeaseRecord& record) {
  if (record.is_writer()) writers_.emplace(record.inode_id(), record.holder_id());
  if (record.write_lease_id() != 0) write_lease_holders_[record.inode_id()] = record.holder_id();
}

void LeaseRecords::add_record(const pb::LeaseRecord& added) {
  pb::LeaseRecord& record = records_[{added.inode_id(), added.holder_id()}];
  const auto is_own_record = [&](const auto& item) { return &item.second == &record; };
  const bool grants_write_lease =
      added.write_sequence() > record.write_sequence() &&
      (record.write_lease_id() != 0 ||
       std::ranges::all_of(get_inode_items(records_, added.inode_id()), is_own_record));
  if (record.holder_id() != 0 && record.sequence() >= added.sequence() && !grants_write_lease &&
      (record.is_writer() || !added.is_writer()))
    return;
  record.set_inode_id(added.inode_id());
  record.set_holder_id(added.holder_id());
  record.set_sequence(std::max(record.sequence(), added.sequence()));
  record.set_is_writer(record.is_writer() || added.is_writer());
  if (grants_write_lease) {
    record.set_write_sequence(added.write_sequence());
    if (record.write_lease_id() == 0) record.set_write_lease_id(added.write_lease_id());
  }
  index_record(record);
  put_record(store_, make_record_key(record), record);
}

void LeaseRecords::apply_release(std::uint64_t holder_id, const pb::LeaseRelease& release) {
  const auto position = records_.find({release.inode_id(), holder_id});
  if (position == records_.end()) return;
  pb::LeaseRecord& record = position->second;
  const std::uint64_t sequence =
      is_enforced(SafetyRule::kCheckReleaseSequence) ? release.sequence() : UINT64_MAX;
  if (record.write_sequence() > sequence) return;
  const bool had_write_lease = record.write_lease_id() != 0;
  if (had_write_lease) write_lease_holders_.erase(record.inode_id());
  record.clear_write_lease_id();
  record.clear_write_sequence();
  record.clear_silence_ms();
  if (!release.keeps_watch() && record.sequence() <= sequence) {
    store_.remove(make_record_key(record));
    writers_.erase(position->first);
    records_.erase(position);
  } else if (had_write_lease) {
    put_record(store_, make_record_key(record), record);
  }
}

void LeaseRecords::record_silence(InodeId inode_id, std::uint64_t write_lease_id, std::uint32_t silence_ms) {
  const pb::LeaseRecord* lease = find_write_lease(inode_id);
  if (lease == nullptr || lease->write_lease_id() != write_lease_id) return;
  pb::LeaseRecord& record = records_.at({inode_id, lease->holder_id()});
  record.set_silence_ms(silence_ms);
  put_record(store_, make_record_key(record), record);
}

const pb::LeaseRecord* LeaseRecords::find_record(LeaseRecordId id) const {
  const auto position = records_.find(id);
  return position == records_.end() ? nullptr : &position->second;
}

const pb::LeaseRecord* LeaseRecords::find_write_lease(InodeId inode_id) const {
  const auto holder = write_lease_holders_.find(inode_id);
  return holder == write_lease_holders_.end() ? nullptr : find_record(*holder);
}

void LeaseRecords::record_inode_change(InodeId inode_id) {
  if (changed_inode_ids && !get_inode_items(records_, inode_id).empty()) changed_inode_ids->insert(inode_id);
}

}  // namespace shoal
