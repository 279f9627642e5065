#include "client/lease_cache.h"

#include <sys/stat.h>

#include "common/big_endian.h"
#include "common/hash.h"
#include "layout/lease_names.h"

namespace shoal {
namespace {

constexpr std::size_t kCapacity = 8192;
constexpr std::size_t kSessionCapacity = 1024;
// A lease costs a log entry, and a recall when its record changes. It pays for records that are read this
// often, with pauses shorter than kReadInterval.
constexpr std::uint32_t kDirectoryReadCount = 2;
constexpr std::uint32_t kFileReadCount = 6;
constexpr Duration kReadInterval = 2s;

std::string make_cache_key(InodeId inode_id, std::string_view name) {
  std::string key;
  append_big_endian(key, inode_id);
  return key.append(name);
}

std::string make_cache_key(const pb::SetRequest& request) {
  if (request.has_lookup()) return make_cache_key(request.lookup().directory_id(), request.lookup().name());
  return make_cache_key(request.has_get_attributes() ? request.get_attributes() : request.get_permissions(),
                        {});
}

}  // namespace

MonotonicTime ReadLease::get_expiry_time() const {
  return std::min(session->renewed_at + term, granted_at + lifetime);
}

// While another lease's refresh is renewing the session, this one waits for half of the remaining time.
MonotonicTime ReadLease::get_refresh_time() const {
  if (is_refreshing) return MonotonicTime::max();
  const MonotonicTime renewal_time =
      std::max(session->renewed_at + term * 2 / 3, session->renewal_sent_at + term / 6);
  return std::min(renewal_time, granted_at + lifetime * 2 / 3);
}

void ReadLease::record_refresh(MonotonicTime now) {
  is_refreshing = true;
  session->renewal_sent_at = now;
}

LeaseCache::LeaseCache(Router& router, std::uint64_t session_id, RecallHandler handle_recall)
    : router_(router),
      session_id_(session_id),
      handle_recall_(std::move(handle_recall)),
      items_(kCapacity),
      sessions_(kSessionCapacity) {}

std::uint64_t& LeaseCache::get_recall_count(const std::string& key) {
  return recall_counts_[hash_bytes(key) % recall_counts_.size()];
}

LeaseCache::Item& LeaseCache::count_read(const std::string& key) {
  const MonotonicTime now = router_.get_loop().now();
  Item& item = items_[key];
  if (now - std::exchange(item.last_read_time, now) >= kReadInterval) item.recent_read_count = 0;
  item.recent_read_count = std::min(item.recent_read_count + 1, kFileReadCount);
  return item;
}

bool LeaseCache::count_content_read(InodeId inode_id) {
  return count_read(make_cache_key(inode_id, {})).recent_read_count >= kFileReadCount;
}

void LeaseCache::reset_read_count(InodeId directory_id, std::string_view name) {
  if (Item* item = items_.find(make_cache_key(directory_id, name))) item->recent_read_count = 0;
}

std::shared_ptr<ReadLease> LeaseCache::find_valid_lease(const Item& item,
                                                        const pb::SetRequest& request) const {
  const MonotonicTime now = router_.get_loop().now();
  if (item.directory_lease && now < item.directory_lease->get_expiry_time()) return item.directory_lease;
  if (!item.lease || now >= item.lease->get_expiry_time()) return nullptr;
  return request.has_get_attributes() && S_ISDIR(item.lease->outcome.attributes().mode()) ? nullptr
                                                                                          : item.lease;
}

Task<LeaseCache::Answer> LeaseCache::read(Slot slot, pb::SetRequest request, bool is_hot) {
  const MonotonicTime now = router_.get_loop().now();
  const Item& item = count_read(make_cache_key(request));
  const std::shared_ptr<ReadLease> lease = find_valid_lease(item, request);
  if (is_hot || item.recent_read_count >= kFileReadCount) {
    request.set_lease_interest(pb::LEASE_INTEREST_READ);
  } else if (item.recent_read_count >= kDirectoryReadCount || lease) {
    request.set_lease_interest(pb::LEASE_INTEREST_DIRECTORY);
  }
  if (!lease) return fetch(slot, std::move(request));
  if (now >= lease->get_refresh_time()) {
    lease->record_refresh(now);
    // The refresh asks for the kind of lease that has answered.
    if (request.has_get_permissions() &&
        (lease == item.directory_lease || !S_ISDIR(lease->outcome.attributes().mode()))) {
      request.set_get_attributes(request.get_permissions());
    }
    refresh_tasks_.spawn(fetch(slot, std::move(request)));
  }
  return make_ready_task(Answer{lease->outcome, true, {lease}});
}

Task<LeaseCache::Answer> LeaseCache::fetch(Slot slot, pb::SetRequest request) {
  const std::string key = make_cache_key(request);
  const bool reads_all_attributes = request.has_get_attributes();
  const MonotonicTime send_time = router_.get_loop().now();
  const std::uint64_t recall_count = get_recall_count(key);
  request.set_session_id(session_id_);
  SetReply reply = co_await router_.call_slot(slot, request);
  Answer answer{.outcome = std::move(*reply.response.mutable_outcome())};
  if (!reply.response.has_lease()) co_return answer;
  const pb::LeaseGrant& grant = reply.response.lease();
  std::shared_ptr<LeaseSession> session = renew_session(grant, send_time);
  if (get_recall_count(key) != recall_count) co_return answer;
  auto lease = std::make_shared<ReadLease>(ReadLease{.outcome = answer.outcome,
                                                     .session = std::move(session),
                                                     .granted_at = send_time,
                                                     .term = grant.term_ms() * 1ms,
                                                     .lifetime = grant.lifetime_ms() * 1ms,
                                                     .slot = slot,
                                                     .request = std::move(request)});
  Item& item = items_[key];
  const bool is_directory_lease = reads_all_attributes && S_ISDIR(answer.outcome.attributes().mode());
  std::shared_ptr<ReadLease>& held = is_directory_lease ? item.directory_lease : item.lease;
  if (held && held->session == lease->session &&
      held->outcome.SerializeAsString() == lease->outcome.SerializeAsString()) {
    *held = std::move(*lease);
  } else {
    held = std::move(lease);
  }
  answer.lease = {held};
  co_return answer;
}

std::shared_ptr<LeaseSession> LeaseCache::renew_session(const pb::LeaseGrant& grant,
                                                        MonotonicTime send_time) {
  for (const pb::Recall& recall : grant.recalls()) handle_recall_(recall);
  std::shared_ptr<LeaseSession>& session = sessions_[grant.session_epoch()];
  if (!session) session = std::make_shared<LeaseSession>();
  session->renewed_at = std::max(session->renewed_at, send_time);
  return session;
}

MonotonicTime LeaseRef::get_expiry_time() const {
  const std::shared_ptr<ReadLease> held = lease.lock();
  return held ? held->get_expiry_time() : MonotonicTime::min();
}

Task<> LeaseCache::keep_valid(LeaseRef reference) {
  EventLoop& loop = router_.get_loop();
  while (loop.now() < reference.get_expiry_time()) {
    ReadLease& lease = *reference.lease.lock();
    if (loop.now() >= lease.get_refresh_time()) {
      lease.record_refresh(loop.now());
      refresh_tasks_.spawn(fetch(lease.slot, lease.request));
    }
    co_await sleep_for(loop, lease.term / 6);
  }
}

void LeaseCache::drop(const pb::Recall& recall) {
  const bool is_directory_lease = recall.name() == kDirectoryAttributesName;
  const std::string key = make_cache_key(recall.inode_id(), is_directory_lease ? "" : recall.name());
  ++get_recall_count(key);
  if (!is_directory_lease) return items_.erase(key);
  if (Item* item = items_.find(key)) item->directory_lease.reset();
}

}  // namespace shoal
