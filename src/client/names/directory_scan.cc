#include "client/names/directory_scan.h"

#include <algorithm>

namespace shoal {
namespace {

constexpr std::uint32_t kMinLimit = 64;

}  // namespace

Status append_entries(const pb::ListingPage& page, std::vector<DirectoryEntry>& entries) {
  const int entry_count = page.inode_ids_size();
  if (page.file_types_size() != entry_count || std::ranges::count(page.names(), '\0') != entry_count) {
    return make_error(ErrorCode::kCorruption,
                      "a listing page with {} inode ids has another number of names or types", entry_count);
  }
  if (entries.empty()) entries.reserve(entry_count);
  const char* name = page.names().data();
  for (int index = 0; index < entry_count; ++index) {
    entries.push_back({name, page.inode_ids(index), page.file_types(index)});
    name += entries.back().name.size() + 1;
  }
  return {};
}

DirectoryScan::DirectoryScan(Router& router, const pb::ListWideDirectory& request,
                             std::span<const pb::DirectoryShare> shares)
    : router_(router) {
  for (const pb::DirectoryShare& share : shares) {
    Read& read = waiting_reads_.emplace_back();
    read.slots = SlotSet(share.slots());
    read.request = request;
    read.request.set_limit(
        std::clamp<std::uint64_t>(2 * share.estimated_entry_count(), kMinLimit, kEntryPageSize));
    if (!request.has_timestamp()) *read.request.mutable_version() = share.version();
  }
  start_waiting_reads();
}

Task<Result<std::vector<DirectoryEntry>>> DirectoryScan::read_entries() {
  ActiveRead& active = active_reads_.front();
  const bool is_prefetched = active.batch && active.batch->await_ready();
  if (!active.batch) start_read(active);
  Result<Batch> batch = co_await *active.batch;
  active.batch.reset();
  // The cause of a failure before this call may have ended.
  if (!batch && is_prefetched) co_return co_await read_entries();
  SHOAL_CO_TRY(batch);
  active_limit_sum_ -= active.read.request.limit();
  active_reads_.pop_front();
  std::ranges::move(batch->next_reads, std::back_inserter(waiting_reads_));
  start_waiting_reads();
  co_return std::move(batch->entries);
}

void DirectoryScan::start_waiting_reads() {
  while (!waiting_reads_.empty() &&
         active_limit_sum_ + waiting_reads_.front().request.limit() <= kMaxPrefetchedEntryCount) {
    active_limit_sum_ += waiting_reads_.front().request.limit();
    active_reads_.push_back({.read = std::move(waiting_reads_.front())});
    waiting_reads_.pop_front();
    start_read(active_reads_.back());
  }
}

void DirectoryScan::start_read(ActiveRead& active) {
  const Promise<Result<Batch>> promise(router_.get_loop());
  active.batch.emplace(promise.get_future());
  tasks_.spawn(complete_read(active.read, promise));
}

Task<> DirectoryScan::complete_read(Read read, Promise<Result<Batch>> promise) {
  promise.set_value(co_await fetch_batch(read));
}

Task<Result<DirectoryScan::Batch>> DirectoryScan::fetch_batch(const Read& read) {
  pb::SetRequest request;
  *request.mutable_list_wide_directory() = read.request;
  // There are several replies if some of the slots have moved.
  SHOAL_CO_ASSIGN(const auto replies, co_await router_.call_owners(read.slots, std::move(request)));
  Batch batch;
  for (const SetReply& reply : replies) {
    const pb::ListingPage& page = reply.response.listing_page();
    SHOAL_CO_TRY(append_entries(page, batch.entries));
    if (!page.has_next_cursor()) continue;
    Read& next = batch.next_reads.emplace_back(Read{SlotSet(page.remaining_slots()), read.request});
    *next.request.mutable_start() = page.next_cursor();
    next.request.set_limit(kEntryPageSize);
  }
  co_return batch;
}

}  // namespace shoal
