#include "server/gc/chunk_collector.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "protocol/protocol_limits.h"
#include "protocol/stripes.h"
#include "routing/reachability.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

constexpr Duration kProcessingPeriod = 2s;
constexpr std::size_t kFileBatchSize = 256;
constexpr std::size_t kChunkBatchSize = 1024;
constexpr std::uint64_t kSlotBatchSize = 256;
// Open writes are fenced after kOpenWriteTimeout and this long for each chunk. A live writer then continues.
constexpr Duration kWriteTimeoutPerChunk = 250ms;

// Returns the chunks that have yet to apply a truncation or a fence.
IntervalSet get_outdated_chunks(const pb::StripeState& stripes) {
  IntervalSet indexes = get_fenced_chunks(stripes);
  indexes.add({get_chunk_index(stripes.truncations(0).size()), UINT32_MAX});
  return indexes.intersect(IntervalSet(stripes.reserved_bounds()));
}

Task<Status> collect_clocks(Task<Result<std::vector<SetReply>>> call, ChunkClocks& clocks) {
  SHOAL_CO_ASSIGN(const std::vector<SetReply> replies, co_await call);
  for (const SetReply& reply : replies) {
    // The recovery would take a clock from after an uncertain election for the proof of a loss.
    if (!reply.response.description().identity().has_uncertain_after()) record_chunk_clock(clocks, reply);
  }
  co_return {};
}

}  // namespace

ChunkCollector::ChunkCollector(LeaderContext& context, const OpenWriteDeadlines& open_writes,
                               PendingAppends& pending_appends)
    : context_(context), open_writes_(open_writes), pending_appends_(pending_appends) {
  for (const bool are_removed : {false, true}) tasks_.spawn(process_files(are_removed));
  tasks_.spawn(check_changed_chunks());
  tasks_.spawn(sweep_chunks());
}

void ChunkCollector::record_chunk_changes(const pb::SetRequest& request) {
  if (request.has_write_chunk()) unchecked_slots_[request.write_chunk().inode_id()].add(request.slot());
  if (request.trim_chunks().has_stripes())
    unchecked_slots_[request.trim_chunks().inode_id()].add(get_request_slots(request));
}

Task<Result<pb::StripeState>> ChunkCollector::fetch_stripes(InodeId inode_id) {
  pb::SetRequest request;
  request.set_get_permissions(inode_id);
  const SetReply reply =
      co_await call_while_reachable(context_.router, get_slot(inode_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return reply.response.outcome().attributes().stripes();
}

// The state comes from the inode's set, since a reader's credential does not allow it to change a chunk.
Task<Status> ChunkCollector::apply_fence(const pb::ReadChunk& read) {
  SHOAL_CO_ASSIGN(const std::optional<pb::Chunk> chunk,
                  find_chunk(context_.state, read.inode_id(), read.chunk_index()));
  if (read.chunk_index() == 0 || (chunk && chunk->data_epoch() >= read.fence_epoch())) co_return {};
  const Result<pb::StripeState> stripes = co_await fetch_stripes(read.inode_id());
  if (!stripes) co_return stripes.code() == ErrorCode::kNotFound ? Status() : ErrorCode::kUnavailable;
  const IntervalSet fenced = get_fenced_chunks(*stripes).intersect(IntervalSet(stripes->reserved_bounds()));
  if (!fenced.contains(read.chunk_index())) co_return {};
  const Slot slot = get_chunk_slot(read.inode_id(), read.chunk_index());
  pb::SetCommand command;
  pb::TrimChunks& trim = *command.mutable_request()->mutable_trim_chunks();
  trim.set_inode_id(read.inode_id());
  trim.add_chunk_indexes(read.chunk_index());
  *trim.mutable_stripes() = *stripes;
  const Status status = co_await context_.propose_for_slot(slot, std::move(command));
  unchecked_slots_[read.inode_id()].add(slot);
  co_return status;
}

Task<> ChunkCollector::process_files(bool are_removed) {
  for (std::string cursor;;) {
    if (cursor.empty()) co_await processing_requested_.wait_for(kProcessingPeriod);
    // To a recovery, an unfinished write is evidence of a loss.
    co_await context_.wait_until_unfenced();
    if (cursor.empty() && !are_removed) pending_appends_.remove_ended_appends();
    std::vector<Task<Status>> files;
    std::size_t key_count = 0;
    const auto add_file = [&](std::string_view key, std::string_view value) {
      if (value.empty() != are_removed)
        files.push_back(process_file(parse_inode_id(key), std::string(value)));
      cursor = std::string(key) + '\0';
      return ++key_count < kFileBatchSize;
    };
    const Status scanned =
        scan_owned_records(context_.state.store, Table::kTruncated, context_.state.get_owned_slots(),
                           add_file, std::exchange(cursor, {}));
    if (!scanned) co_return;
    if (files.empty() && !cursor.empty()) co_await sleep_for(context_.loop, 1ms);
    // A file that fails keeps its record for the next round.
    co_await await_all(context_.loop, std::move(files), kMaxConcurrentFileCount);
  }
}

Task<Status> ChunkCollector::process_file(InodeId inode_id, std::string record) {
  SHOAL_CO_ASSIGN(const std::optional<pb::Inode> inode, find_inode(context_.state, inode_id));
  pb::TrimChunks trim;
  trim.set_inode_id(inode_id);
  pb::SetCommand command;
  ChunkClocks clocks;
  if (!inode) {
    // The inode was removed after its record had been read.
    if (record.empty()) co_return {};
    const auto removed_stripes = parse_record<pb::StripeState>(record);
    trim.set_unlinked_at(removed_stripes.unlinked_at());
    SHOAL_CO_TRY(co_await trim_chunks(trim, IntervalSet(removed_stripes.reserved_bounds()), clocks));
    command.mutable_collect_garbage()->add_keys(make_key(Table::kTruncated, inode_id));
    // Each command removes a part of the block map, and the last one the record.
    for (Urgency urgency = Urgency::kDeferred; context_.state.owns(get_slot(inode_id));
         urgency = Urgency::kImmediate) {
      SHOAL_CO_ASSIGN(const auto remaining_record,
                      context_.state.store.find(command.collect_garbage().keys(0)));
      if (!remaining_record) break;
      SHOAL_CO_TRY(to_status((co_await context_.propose(command, {}, urgency)).outcome()));
    }
    co_return {};
  }
  const pb::StripeState& stripes = inode->attributes().stripes();
  if (stripes.has_open_writes()) SHOAL_CO_TRY(co_await expire_open_writes(inode_id, stripes.open_writes()));
  if (stripes.append_pending()) SHOAL_CO_TRY(co_await expire_append(inode_id, stripes.data_epoch()));
  if (stripes.truncations().empty()) co_return {};
  trim.mutable_stripes()->set_data_epoch(stripes.data_epoch());
  trim.mutable_stripes()->set_unlinked_at(stripes.unlinked_at());
  *trim.mutable_stripes()->mutable_truncations() = stripes.truncations();
  SHOAL_CO_TRY(co_await trim_chunks(trim, get_outdated_chunks(stripes), clocks));
  *command.mutable_finish_truncation()->mutable_chunk_clocks() = std::move(clocks);
  command.mutable_finish_truncation()->set_inode_id(inode_id);
  command.mutable_finish_truncation()->set_data_epoch(stripes.data_epoch());
  co_return co_await context_.propose_for_slot(get_slot(inode_id), std::move(command));
}

// A fence is safe at any time, so the wall clock may decide. A writer that has returned after one may only be
// waiting in a queue, which another fence would lengthen.
Task<Status> ChunkCollector::expire_open_writes(InodeId inode_id, pb::OpenWrites writes) {
  if (context_.estimate_age(writes.started_at()) <
          kOpenWriteTimeout + writes.max_chunk_count() * kWriteTimeoutPerChunk ||
      context_.loop.now() < open_writes_.get_last_repetition(inode_id).deadline)
    co_return {};
  pb::SetCommand command;
  command.mutable_expire_open_writes()->set_inode_id(inode_id);
  command.mutable_expire_open_writes()->set_started_at(writes.started_at());
  co_return co_await context_.propose_for_slot(get_slot(inode_id), std::move(command));
}

Task<Status> ChunkCollector::expire_append(InodeId inode_id, std::uint64_t epoch) {
  if (pending_appends_.measure_time_since_contact(inode_id, epoch) < kOpenWriteTimeout) co_return {};
  pb::SetCommand command;
  command.mutable_expire_open_writes()->set_inode_id(inode_id);
  command.mutable_expire_open_writes()->set_append_epoch(epoch);
  co_return co_await context_.propose_for_slot(get_slot(inode_id), std::move(command));
}

Task<Status> ChunkCollector::trim_chunks(pb::TrimChunks trim, IntervalSet chunk_indexes,
                                         ChunkClocks& clocks) {
  const auto is_unreachable = [this](Slot slot) { return has_unreachable_owner(context_.router, slot); };
  PartialTrim partial;
  if (trim.has_stripes()) partial.data_epoch = trim.stripes().data_epoch();
  if (const PartialTrim* previous = partial_trims_.find(trim.inode_id());
      previous != nullptr && previous->data_epoch == partial.data_epoch &&
      std::ranges::all_of(previous->skipped_slots, is_unreachable)) {
    co_await sleep_for(context_.loop, 1ms);  // A backlog of such files must not occupy the event loop.
    co_return ErrorCode::kUnavailable;
  }
  partial_trims_.erase(trim.inode_id());
  absl::btree_set<SetId> skipped_set_ids;
  const auto select_slot = [&](Slot slot) {
    if (!is_unreachable(slot)) return true;
    if (skipped_set_ids.insert(context_.router.find_owner(slot)).second)
      partial.skipped_slots.push_back(slot);
    return false;
  };
  SHOAL_CO_TRY(co_await trim_selected_chunks(trim, std::move(chunk_indexes), select_slot, clocks));
  if (skipped_set_ids.empty()) co_return {};
  partial_trims_[trim.inode_id()] = std::move(partial);
  co_return ErrorCode::kUnavailable;
}

Task<Status> ChunkCollector::trim_selected_chunks(pb::TrimChunks trim, IntervalSet chunk_indexes,
                                                  absl::FunctionRef<bool(Slot)> select_slot,
                                                  ChunkClocks& clocks) {
  std::uint64_t remaining_count = chunk_indexes.count_values();
  // Most of that many chunks may not exist, and every slot can be searched for those that do.
  if (remaining_count > kSlotCount) {
    trim.set_first_index(chunk_indexes.get_intervals().front().begin);
    SlotSet slots;
    context_.layout.get_slot_map().visit(kAllSlots, [&](Interval interval, const SlotOwner& /*owner*/) {
      if (select_slot(interval.begin)) slots.add(interval);
    });
    co_return co_await trim_slots(std::move(trim), std::move(slots), clocks);
  }
  pb::SetRequest request;
  *request.mutable_trim_chunks() = trim;
  const auto add_chunk = [](pb::SetRequest& owner_request, ChunkIndex index) {
    owner_request.mutable_trim_chunks()->add_chunk_indexes(index);
  };
  std::multimap<Slot, ChunkIndex> chunks;
  for (const Interval& interval : chunk_indexes.get_intervals()) {
    for (ChunkIndex index = interval.begin; index < interval.end; ++index) {
      if (const Slot slot = get_chunk_slot(trim.inode_id(), index); select_slot(slot))
        chunks.emplace(slot, index);
      if ((--remaining_count != 0 && chunks.size() < kChunkBatchSize) || chunks.empty()) continue;
      SlotSet slots;
      for (const auto& [slot, chunk_index] : chunks) slots.add(slot);
      SHOAL_CO_TRY(co_await run_while_reachable(
          context_.router, std::move(slots),
          collect_clocks(context_.router.call_item_owners(chunks, request, add_chunk), clocks)));
      chunks.clear();
    }
  }
  co_return {};
}

Task<Status> ChunkCollector::trim_slots(pb::TrimChunks trim, SlotSet slots, ChunkClocks& clocks) {
  // Each round during an outage would otherwise repeat the batches that precede the failed set's.
  if (has_unreachable_owner(context_.router, slots)) co_return ErrorCode::kUnavailable;
  pb::SetRequest request;
  *request.mutable_trim_chunks() = std::move(trim);
  std::uint64_t remaining_count = slots.count_values();
  SlotSet batch;
  for (const Interval& interval : slots.get_intervals()) {
    for (Slot slot = interval.begin; slot < interval.end; ++slot) {
      batch.add(slot);
      if (--remaining_count % kSlotBatchSize != 0) continue;
      Status status;
      do {
        status = co_await run_while_reachable(
            context_.router, batch, collect_clocks(context_.router.call_owners(batch, request), clocks));
      } while (status.code() == ErrorCode::kWouldBlock);
      SHOAL_CO_TRY(status);
      batch = {};
    }
  }
  co_return {};
}

}  // namespace shoal
