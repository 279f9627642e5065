#include "routing/lease_table.h"

#include <algorithm>

#include "base/common/check.h"
#include "base/common/hash.h"
#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "protocol/lease_names.h"
#include "protocol/lease_terms.h"

namespace shoal {
namespace {

constexpr std::size_t kLeaseOverhead = kKiB;

Slot get_read_slot(const LeasedRead& read) {
  return read.is_wide ? make_owner_request(read).slot() : get_slot(read.inode_id);
}

std::shared_ptr<ReadLease> make_lease(const LeasedRead& read, const std::string& key_name,
                                      const pb::Outcome& outcome, const SetReply& reply) {
  auto lease = std::make_shared<ReadLease>();
  lease->read = read;
  lease->key = {read.inode_id, key_name};
  lease->slot = get_read_slot(read);
  lease->is_proxied = reply.response.is_proxied();
  lease->reply.send_time = reply.send_time;
  lease->reply.response.set_clock(reply.response.clock());
  pb::Outcome& covered_outcome = *lease->reply.response.mutable_outcome() = outcome;
  if (read.operation == pb::SetRequest::kLookup) covered_outcome.clear_attributes();
  lease->size = kLeaseOverhead + covered_outcome.ByteSizeLong();
  return lease;
}

// Copies what `reply` has beside its outcome.
void copy_content(const SetReply& reply, ReadLease& lease) {
  pb::SetResponse& response = lease.reply.response;
  if (reply.response.has_inode()) *response.mutable_inode() = reply.response.inode();
  if (reply.response.has_listing_page()) *response.mutable_listing_page() = reply.response.listing_page();
  *response.mutable_payload_offsets() = reply.response.payload_offsets();
  lease.size = kLeaseOverhead + response.ByteSizeLong();
  // A payload may be part of a larger buffer.
  for (const Bytes& payload : reply.payloads)
    lease.size += lease.reply.payloads.emplace_back(std::string(payload.view())).size();
}

void update_access_time(const pb::AccessTimeChange& change, pb::SetResponse& response) {
  const auto update_attributes = [&](pb::Attributes& attributes) {
    if (attributes.inode_id() == change.inode_id() && get_inode_version(attributes) == change.version())
      attributes.set_access_time(std::max(attributes.access_time(), change.access_time()));
  };
  if (response.outcome().has_attributes())
    update_attributes(*response.mutable_outcome()->mutable_attributes());
  if (response.has_inode()) update_attributes(*response.mutable_inode()->mutable_attributes());
}

}  // namespace

Duration ReadLease::get_term() const { return get_read_lease_term(key, is_proxied); }

MonotonicTime ReadLease::get_expiry_time() const {
  if (table == nullptr) return MonotonicTime::min();
  return std::min(table->renewal_time + get_term(), get_lifetime_end());
}

MonotonicTime LeaseRef::get_expiry_time() const {
  const std::shared_ptr<ReadLease> held_lease = lease.lock();
  return held_lease ? held_lease->get_expiry_time() : MonotonicTime::min();
}

std::uint64_t& LeaseTable::get_last_invalidation_count(const LeaseKey& key) {
  return last_invalidation_counts_.at(hash_bytes(key.name, key.inode_id) % last_invalidation_counts_.size());
}

LeaseTable::Update LeaseTable::add_grants(const LeasedRead& read, const SetReply& reply,
                                          std::uint64_t invalidation_count) {
  if (!reply.response.has_lease()) return {};
  const pb::LeaseGrant& grant = reply.response.lease();
  LeaseList granted_leases;
  for (const pb::PrefetchedRead& prefetched : grant.prefetched_reads()) {
    const Result<LeasedRead> other_read = decode_leased_read(prefetched.read());
    if (!other_read) continue;
    granted_leases.push_back(make_lease(*other_read, prefetched.key_name(), prefetched.outcome(), reply));
    if (other_read->operation == pb::SetRequest::kReadChunk) copy_content(reply, *granted_leases.back());
  }
  ReadLease& requested =
      *granted_leases.emplace_back(make_lease(read, grant.key_name(), reply.response.outcome(), reply));
  // The payloads of a lookup belong to a prefetched read.
  if (read.operation != pb::SetRequest::kLookup) copy_content(reply, requested);
  if (grant.has_lifetime_ms()) requested.lifetime = grant.lifetime_ms() * 1ms;
  Update update;
  for (std::shared_ptr<ReadLease>& lease : granted_leases) {
    if ((get_last_invalidation_count(lease->key) > invalidation_count &&
         is_enforced(SafetyRule::kDiscardOvertakenGrant)) ||
        (uncovered_slots_.contains(lease->slot) && is_enforced(SafetyRule::kRefuseUncoveredGrant)))
      continue;
    lease = add_lease(lease, update.ended_leases);
    if (lease->read == read) update.lease = lease;
  }
  while (size_ > max_size_) update.ended_leases.push_back(remove_lease(use_order_.front()));
  return update;
}

void LeaseTable::apply_access_time(const LeaseKey& key, const pb::AccessTimeChange& change) {
  get_last_invalidation_count(key) = ++invalidation_count_;
  for (const std::shared_ptr<ReadLease>& lease : list_leases(change.inode_id(), /*max_entry_count=*/0))
    update_access_time(change, lease->reply.response);
}

std::shared_ptr<ReadLease> LeaseTable::add_lease(std::shared_ptr<ReadLease> lease, LeaseList& ended_leases) {
  if (const std::shared_ptr<ReadLease> previous = find_lease(lease->read)) {
    // A repeated grant keeps the references to the lease valid.
    if (previous->is_proxied == lease->is_proxied && previous->key == lease->key &&
        previous->reply.response.outcome().SerializeAsString() ==
            lease->reply.response.outcome().SerializeAsString()) {
      previous->reply.send_time = lease->reply.send_time;
      previous->lifetime = lease->lifetime;
      previous->is_refreshing = false;
      return previous;
    }
    ended_leases.push_back(remove_lease(*previous));
  }
  lease->table = this;
  use_order_.push_back(*lease);
  size_ += lease->size;
  leases_.emplace(lease->read, lease);
  return lease;
}

std::shared_ptr<ReadLease> LeaseTable::remove_lease(ReadLease& lease) {
  SHOAL_CHECK(lease.table == this && lease.size <= size_, "lease_size={} size={}", lease.size, size_);
  lease.table = nullptr;
  lease.use_link.unlink();
  size_ -= lease.size;
  return std::move(leases_.extract(lease.read).mapped());
}

LeaseList LeaseTable::invalidate_key(const LeaseKey& key) {
  get_last_invalidation_count(key) = ++invalidation_count_;
  // Only a lookup has a name, and its key has the same.
  const LeasedRead first{.inode_id = key.inode_id,
                         .name = key.name == kDirectoryAttributesName ? "" : key.name};
  LeaseList ended_leases;
  for (auto item = leases_.lower_bound(first);
       item != leases_.end() && item->first.inode_id == first.inode_id && item->first.name == first.name;
       ++item) {
    if (item->second->key == key) ended_leases.push_back(item->second);
  }
  for (const std::shared_ptr<ReadLease>& lease : ended_leases) remove_lease(*lease);
  return ended_leases;
}

LeaseList LeaseTable::invalidate_slots(const SlotSet& slots, SlotSet uncovered_slots) {
  SHOAL_CHECK(uncovered_slots_.contains(uncovered_slots.subtract(slots)));
  uncovered_slots_ = std::move(uncovered_slots);
  last_invalidation_counts_.fill(++invalidation_count_);
  LeaseList ended_leases;
  for (const auto& [read, lease] : leases_) {
    if (slots.contains(lease->slot)) ended_leases.push_back(lease);
  }
  for (const std::shared_ptr<ReadLease>& lease : ended_leases) remove_lease(*lease);
  return ended_leases;
}

std::shared_ptr<ReadLease> LeaseTable::find_lease(const LeasedRead& read) {
  const auto item = leases_.find(read);
  if (item == leases_.end()) return nullptr;
  item->second->use_link.unlink();
  use_order_.push_back(*item->second);
  return item->second;
}

LeaseList LeaseTable::list_leases(InodeId inode_id, std::size_t max_entry_count) const {
  LeaseList leases;
  std::size_t entry_count = 0;
  for (auto item = leases_.lower_bound({.inode_id = inode_id});
       item != leases_.end() && item->first.inode_id == inode_id; ++item) {
    if (!item->first.name.empty() && entry_count++ == max_entry_count) {
      leases.resize(leases.size() - max_entry_count);
      break;
    }
    leases.push_back(item->second);
  }
  return leases;
}

}  // namespace shoal
