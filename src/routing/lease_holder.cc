#include "routing/lease_holder.h"

#include <algorithm>

#include "base/common/hash.h"
#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "protocol/lease_names.h"
#include "protocol/lease_terms.h"

namespace shoal {
namespace {

constexpr std::size_t kLeaseOverhead = kKiB;

std::shared_ptr<ReadLease> make_lease(const LeasedRead& read, const std::string& key_name,
                                      const pb::Outcome& outcome, const SetReply& reply) {
  auto lease = std::make_shared<ReadLease>();
  lease->read = read;
  lease->key = {read.inode_id, key_name};
  lease->term = reply.response.lease().term_ms() * 1ms;
  if (reply.response.lease().grantor().is_proxy()) lease->term = get_proxied_lease_term(lease->key);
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

void apply_access_time(const pb::AccessTimeChange& change, pb::SetResponse& response) {
  const auto update_attributes = [&](pb::Attributes& attributes) {
    if (attributes.inode_id() == change.inode_id() && get_inode_version(attributes) == change.version())
      attributes.set_access_time(std::max(attributes.access_time(), change.access_time()));
  };
  if (response.outcome().has_attributes())
    update_attributes(*response.mutable_outcome()->mutable_attributes());
  if (response.has_inode()) update_attributes(*response.mutable_inode()->mutable_attributes());
}

void append_leases(LeaseList leases, LeaseList& destination) {
  std::ranges::move(leases, std::back_inserter(destination));
}

}  // namespace

MonotonicTime ReadLease::get_expiry_time() const {
  if (session == nullptr) return MonotonicTime::min();
  return std::min(session->renewed_at + term, lifetime ? reply.send_time + *lifetime : MonotonicTime::max());
}

MonotonicTime LeaseRef::get_expiry_time() const {
  const std::shared_ptr<ReadLease> held_lease = lease.lock();
  return held_lease ? held_lease->get_expiry_time() : MonotonicTime::min();
}

void LeaseHolder::prepare_request(GrantorId grantor, pb::SetRequest& request) const {
  request.set_session_id(session_id_);
  pb::LeaseRequest& lease_request = *request.mutable_lease_request();
  if (const auto session = sessions_.find(grantor); session != sessions_.end()) {
    lease_request.set_session_epoch(session->second.epoch);
    lease_request.set_last_recall_id(session->second.last_recall_id);
  }
}

bool LeaseHolder::was_recalled_since(const LeaseKey& key, std::uint64_t recall_count) const {
  return last_recall_counts_.at(hash_bytes(key.name, key.inode_id) % last_recall_counts_.size()) >
             recall_count &&
         is_enforced(SafetyRule::kDiscardOvertakenGrant);
}

LeaseHolder::Update LeaseHolder::apply_reply(const LeasedRead* read, const SetReply& reply,
                                             std::uint64_t recall_count) {
  if (!reply.response.has_lease()) return {};
  const pb::LeaseGrant& grant = reply.response.lease();
  LeaseList granted_leases;
  for (const pb::PrefetchedRead& prefetched : grant.prefetched_reads()) {
    const Result<LeasedRead> other_read = decode_leased_read(prefetched.read());
    if (!other_read) continue;
    granted_leases.push_back(make_lease(*other_read, prefetched.key_name(), prefetched.outcome(), reply));
    if (other_read->operation == pb::SetRequest::kReadChunk) copy_content(reply, *granted_leases.back());
  }
  if (read != nullptr) {
    ReadLease& lease =
        *granted_leases.emplace_back(make_lease(*read, grant.key_name(), reply.response.outcome(), reply));
    // The payloads of a lookup belong to a prefetched read.
    if (read->operation != pb::SetRequest::kLookup) copy_content(reply, lease);
    if (grant.has_lifetime_ms()) lease.lifetime = grant.lifetime_ms() * 1ms;
  }
  // The recalls that this reply carries are older than its grants, so they are applied after this check.
  std::erase_if(granted_leases,
                [&](const auto& lease) { return was_recalled_since(lease->key, recall_count); });
  Update update;
  LeaseSession& session = renew_session(grant, reply.send_time, update.ended_leases);
  for (std::shared_ptr<ReadLease>& lease : granted_leases) {
    lease = add_lease(lease, session, update.ended_leases);
    if (read != nullptr && lease->read == *read) update.lease = lease;
  }
  for (const pb::AccessTimeChange& change : grant.access_time_changes()) {
    for (const std::shared_ptr<ReadLease>& lease : list_leases(change.inode_id(), /*max_entry_count=*/0))
      apply_access_time(change, lease->reply.response);
  }
  while (size_ > max_size_) update.ended_leases.push_back(remove_lease(use_order_.front()));
  return update;
}

LeaseSession& LeaseHolder::renew_session(const pb::LeaseGrant& grant, MonotonicTime send_time,
                                         LeaseList& ended_leases) {
  const GrantorId grantor{grant.grantor().set_id(), grant.grantor().is_proxy()};
  if (sessions_[grantor].epoch != grant.session_epoch() && is_enforced(SafetyRule::kEndLeasesWithEpoch))
    append_leases(end_session(grantor), ended_leases);
  LeaseSession& session = sessions_[grantor];
  for (const pb::ReadRecall& recall : grant.recalls()) {
    if (recall.recall_id() <= session.last_recall_id) continue;
    session.last_recall_id = recall.recall_id();
    append_leases(apply_recall({recall.inode_id(), recall.name()}), ended_leases);
  }
  session.grantor = grantor;
  session.epoch = grant.session_epoch();
  session.term = grant.term_ms() * 1ms;
  session.renewed_at = std::max(session.renewed_at, send_time);
  return session;
}

std::shared_ptr<ReadLease> LeaseHolder::add_lease(std::shared_ptr<ReadLease> lease, LeaseSession& session,
                                                  LeaseList& ended_leases) {
  if (const std::shared_ptr<ReadLease> previous = find_lease(lease->read)) {
    // A repeated grant keeps the references to the lease valid.
    if (previous->session == &session && previous->key == lease->key &&
        previous->reply.response.outcome().SerializeAsString() ==
            lease->reply.response.outcome().SerializeAsString()) {
      previous->reply.send_time = lease->reply.send_time;
      previous->term = lease->term;
      previous->lifetime = lease->lifetime;
      previous->is_refreshing = false;
      return previous;
    }
    ended_leases.push_back(remove_lease(*previous));
  }
  lease->session = &session;
  session.leases.push_back(*lease);
  use_order_.push_back(*lease);
  size_ += lease->size;
  leases_.emplace(lease->read, lease);
  return lease;
}

std::shared_ptr<ReadLease> LeaseHolder::remove_lease(ReadLease& lease) {
  lease.session = nullptr;
  lease.session_link.unlink();
  lease.use_link.unlink();
  size_ -= lease.size;
  return std::move(leases_.extract(lease.read).mapped());
}

LeaseList LeaseHolder::apply_recall(const LeaseKey& key) {
  last_recall_counts_.at(hash_bytes(key.name, key.inode_id) % last_recall_counts_.size()) = ++recall_count_;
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

LeaseList LeaseHolder::apply_recall_of_all(GrantorId grantor) {
  last_recall_counts_.fill(++recall_count_);
  return end_session(grantor);
}

LeaseList LeaseHolder::end_session(GrantorId grantor) {
  LeaseList ended_leases;
  if (auto session = sessions_.extract(grantor)) {
    auto& leases = session.mapped().leases;
    while (!leases.empty()) ended_leases.push_back(remove_lease(leases.front()));
  }
  return ended_leases;
}

std::shared_ptr<ReadLease> LeaseHolder::find_lease(const LeasedRead& read) {
  const auto item = leases_.find(read);
  if (item == leases_.end()) return nullptr;
  item->second->use_link.unlink();
  use_order_.push_back(*item->second);
  return item->second;
}

LeaseList LeaseHolder::list_leases(InodeId inode_id, std::size_t max_entry_count) const {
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
