// The part of ChunkCollector that finds and removes the chunks of removed inodes.
#include <absl/container/flat_hash_set.h>

#include "routing/reachability.h"
#include "server/gc/chunk_collector.h"

namespace shoal {
namespace {

constexpr Duration kCheckPeriod = 10s;
// A sweep reads at most 10,240 records and asks for at most 320 inodes a second.
constexpr Duration kSweepStepPeriod = 100ms;
constexpr std::size_t kSweepStepRecordCount = 1024;
constexpr std::size_t kSweepStepInodeCount = 32;
constexpr std::size_t kMaxCachedInodeCount = 262144;

}  // namespace

// If an inode still exists after the change, the removal of its chunks is still to come.
Task<> ChunkCollector::check_changed_chunks() {
  while (true) {
    co_await sleep_for(context_.loop, kCheckPeriod);
    co_await remove_chunks_of_missing_inodes(std::exchange(unchecked_slots_, {}));
  }
}

Task<> ChunkCollector::sweep_chunks() {
  for (std::optional<Timestamp> swept_acquisition_time;;) {
    co_await sleep_for(context_.loop, kCheckPeriod);
    // A revival of any set can lose inodes.
    const Timestamp acquisition_time = std::max(context_.state.get_identity().last_acquired_at(),
                                                context_.state.get_counters().revival_count_changed_at());
    if (std::exchange(swept_acquisition_time, acquisition_time) == acquisition_time) continue;
    // With a random start, terms that are shorter than a sweep still cover every slot in time.
    const std::string start =
        make_key(Table::kChunk, to_key_field(context_.loop.generate_random() % kSlotCount));
    co_await sweep_range(start, get_prefix_end(make_key(Table::kChunk)));
    co_await sweep_range(make_key(Table::kChunk), start);
  }
}

Task<> ChunkCollector::sweep_range(std::string begin, std::string end) {
  absl::flat_hash_set<InodeId> existing_ids;
  while (begin < end) {
    SlotsByInode chunk_slots;
    std::size_t record_count = 0;
    const auto add_chunk = [&](std::string_view key, std::string_view) {
      if (record_count++ == kSweepStepRecordCount || chunk_slots.size() == kSweepStepInodeCount) {
        begin = key;
        return false;
      }
      const ChunkKeyParts chunk = parse_chunk_key(key);
      if (context_.state.owns(chunk.slot) && !existing_ids.contains(chunk.inode_id))
        chunk_slots[chunk.inode_id].add(chunk.slot);
      return true;
    };
    if (!context_.state.store.scan(std::exchange(begin, end), end, add_chunk)) co_return;
    if (existing_ids.size() >= kMaxCachedInodeCount) existing_ids.clear();
    for (const InodeId inode_id : co_await remove_chunks_of_missing_inodes(std::move(chunk_slots)))
      existing_ids.insert(inode_id);
    co_await sleep_for(context_.loop, kSweepStepPeriod);
  }
}

Task<std::vector<InodeId>> ChunkCollector::remove_chunks_of_missing_inodes(SlotsByInode chunk_slots) {
  std::vector<Task<bool>> checks;
  for (auto& [inode_id, slots] : chunk_slots)
    checks.push_back(remove_chunks_if_inode_is_missing(inode_id, std::move(slots)));
  const auto results = co_await await_all(context_.loop, std::move(checks), kMaxConcurrentFileCount);
  std::vector<InodeId> existing_ids;
  for (auto exists = results.begin(); const auto& [inode_id, slots] : chunk_slots) {
    if (*exists++) existing_ids.push_back(inode_id);
  }
  co_return existing_ids;
}

Task<bool> ChunkCollector::remove_chunks_if_inode_is_missing(InodeId inode_id, SlotSet slots) {
  Status status = to_status(co_await fetch_stripes(inode_id));
  if (status) co_return true;
  if (status.code() == ErrorCode::kNotFound) {
    pb::SetRequest request;
    request.set_confirm_missing_inode(inode_id);
    const SetReply reply =
        co_await call_while_reachable(context_.router, get_slot(inode_id), std::move(request));
    status = reply.get_status();
    pb::TrimChunks trim;
    trim.set_inode_id(inode_id);
    ChunkClocks unused_clocks;
    if (status) status = co_await trim_slots(std::move(trim), slots, unused_clocks);
  }
  if (!status) unchecked_slots_[inode_id].add(slots);
  co_return false;
}

}  // namespace shoal
