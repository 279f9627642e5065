// Frees the space of removed and never-referenced payloads, and of old log entries.
//
// Space is freed only when all of these hold: the log no longer includes the segment, a flushed index state
// no longer points to the space, the superblock requires that state, and every reader that started before
// that state has finished.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>

#include "storage/applied_state.h"
#include "storage/blob/repair_pack.h"
#include "storage/log/segmented_log.h"
#include "storage/space/cleaning_candidates.h"
#include "storage/space/segment_cleaning.h"

namespace shoal::storage {

class SpaceReclaimer {
 public:
  // Durably records, outside the index, that the pass of this number may free space.
  using PassNumberSaver = std::function<Future<Status>(std::uint64_t)>;

  SpaceReclaimer(EngineContext& context, std::shared_ptr<SegmentFiles> files, AppliedState& state,
                 SegmentedLog& log, const SegmentAllocator& allocator, RepairPack& repair_pack,
                 std::uint64_t pass_number, PassNumberSaver save_pass_number)
      : context_(context),
        files_(std::move(files)),
        state_(state),
        log_(log),
        allocator_(allocator),
        repair_pack_(repair_pack),
        pass_number_(pass_number),
        save_pass_number_(std::move(save_pass_number)) {
    context_.statistics.inconsistent_segment_count = 0;  // Those of an earlier generation are gone.
  }

  // Runs one economical pass, or urgent passes for as long as space is short. One call at a time.
  Task<> free_space();
  // False while the retained log, or a reader such as a checkpoint, keeps segments before the active one.
  [[nodiscard]] bool can_free_earlier_segments() const;

 private:
  // Returns no candidate if they do not justify a pass.
  [[nodiscard]] std::vector<CleaningCandidate> select_candidates();
  // Returns true if it cleaned a segment and met no failure.
  Task<bool> run_pass(CleaningMode mode);
  void update_space();
  Task<> wait_for_readers();
  void handle_failure(SegmentId segment_id, const Error& error);
  void set_inconsistent(SegmentId segment_id, bool is_inconsistent);
  void defer_segment(SegmentId segment_id);
  void retry_failed_segments();
  Future<Status> run_on_segment(SegmentId segment_id, std::function<Status(File&)> work);
  // True if the pass has used its copy budget, or a load has started that would have deferred it.
  [[nodiscard]] bool should_abandon_moves() const;
  [[nodiscard]] bool should_pace_freeing() const;
  // Frees `hole`, a few MiB at a time while should_pace_freeing().
  Task<Status> punch_hole(SegmentId segment_id, Hole hole);
  Task<Status> punch_holes(SegmentId segment_id, std::span<const Hole> holes);
  // For a disk that has no space for a copy. `extents` are those of the flushed index.
  Task<Status> shrink_without_copying(SegmentId segment_id, std::span<const Extent> extents);
  Task<Status> delete_segment(SegmentId segment_id);
  Task<Status> shrink_segment(CleaningCandidate candidate, std::shared_ptr<IndexReader> snapshot);
  Task<Status> move_extents(SegmentId segment_id, std::vector<Extent> extents);

  EngineContext& context_;
  std::shared_ptr<SegmentFiles> files_;
  AppliedState& state_;
  SegmentedLog& log_;
  const SegmentAllocator& allocator_;
  RepairPack& repair_pack_;
  std::uint64_t pass_number_;  // Of the latest pass in the life of the generation.
  PassNumberSaver save_pass_number_;
  CleaningMode mode_ = CleaningMode::kEconomical;
  std::weak_ptr<const void> reader_epoch_;  // Of the readers that started before the latest pass.
  std::uint64_t pass_garbage_bytes_ = 0;
  std::uint64_t copy_budget_bytes_ = 0;
  bool was_busy_at_pass_start_ = false;
  std::optional<SegmentPosition> pack_end_;  // The pack that receives moved blobs.
  absl::btree_set<SegmentId> inconsistent_segment_ids_;
  absl::btree_set<SegmentId> failed_segment_ids_;
  bool has_deferred_moves_ = false;  // Some of them are retried as soon as space is free.
  MonotonicTime retry_time_;         // Of failed_segment_ids_.
};

}  // namespace shoal::storage
