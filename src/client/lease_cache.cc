#include "client/lease_cache.h"

#include <sys/stat.h>

#include "common/big_endian.h"
#include "common/hash.h"

namespace shoal {
namespace {

constexpr std::size_t kCapacity = 8192;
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

LeaseCache::LeaseCache(Router& router, std::uint64_t session_id)
    : router_(router), session_id_(session_id), items_(kCapacity) {}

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

Task<LeaseCache::Answer> LeaseCache::read(Slot slot, pb::SetRequest request, bool is_hot) {
  const MonotonicTime now = router_.get_loop().now();
  std::string key = make_cache_key(request);
  Item& item = count_read(key);
  if (is_hot || item.recent_read_count >= kFileReadCount) {
    request.set_lease_interest(pb::LEASE_INTEREST_READ);
  } else if (item.recent_read_count >= kDirectoryReadCount && !request.has_get_attributes()) {
    request.set_lease_interest(pb::LEASE_INTEREST_DIRECTORY);
  }
  if (!item.outcome || now >= item.expiry_time ||
      (request.has_get_attributes() && S_ISDIR(item.outcome->attributes().mode()))) {
    return fetch(std::move(key), slot, std::move(request));
  }
  Answer answer{*item.outcome, true};
  if (now >= item.refresh_time) {
    item.refresh_time = item.expiry_time;
    refresh_tasks_.spawn(fetch(std::move(key), slot, std::move(request)));
  }
  return make_ready_task(std::move(answer));
}

Task<LeaseCache::Answer> LeaseCache::fetch(std::string key, Slot slot, pb::SetRequest request) {
  const MonotonicTime send_time = router_.get_loop().now();
  const std::uint64_t recall_count = get_recall_count(key);
  if (request.lease_interest() != pb::LEASE_INTEREST_NONE) request.set_session_id(session_id_);
  SetReply reply = co_await router_.call_slot(slot, std::move(request));
  if (reply.response.lease_ms() != 0 && get_recall_count(key) == recall_count) {
    const Duration term = std::chrono::milliseconds(reply.response.lease_ms());
    Item& item = items_[key];
    item.outcome = std::make_shared<const pb::Outcome>(reply.response.outcome());
    item.expiry_time = send_time + term;
    item.refresh_time = send_time + term * 2 / 3;
  }
  co_return Answer{std::move(*reply.response.mutable_outcome())};
}

void LeaseCache::drop(const pb::Recall& recall) {
  const std::string key = make_cache_key(recall.inode_id(), recall.name());
  ++get_recall_count(key);
  items_.erase(key);
}

}  // namespace shoal
