// Verifies every key and blob in key order, repairs damaged blobs, and keeps the durable record of both.
//
// Invariants:
// - In a saved pass, every key before next_key that existed at its start has been verified, and its repair is
// durable.
// - A pass continues across a rebuild, whose blobs are verified as they arrive. If one arrives damaged, it is
//   counted as unrepairable and a new pass starts at once.
#pragma once

#include <memory>

#include "proto/raft.pb.h"
#include "storage/generation_manager.h"
#include "storage/skipped_key_range.h"

namespace shoal::storage {

class Scrubber {
 public:
  Scrubber(EngineContext& context, GenerationManager& generations);

  // Resumes the saved pass, if any, and then alternates between a pause and a rate-limited pass.
  Task<> run_background_passes();
  // Runs one whole pass without a rate limit. On success it also ends the background pass.
  Task<Result<ScrubReport>> run_requested_pass();

  // The replica has regained the state that a damaged log or index had lost.
  void record_recovery();
  // Counts the repairs since the last call, by any reader, and saves the record if that is due.
  void handle_tick();
  // Flushes the applied state if it holds repairs, and then saves the record if it has changed.
  Task<Status> save_record();

  [[nodiscard]] pb::ScrubStatus get_status() const;

 private:
  void handle_rebuild(std::uint64_t damaged_blob_count);
  [[nodiscard]] pb::ScrubRecord make_saved_record() const;
  void count_repairs();
  void finish_pass(std::uint64_t unrepairable_count);
  [[nodiscard]] Duration choose_pause() const;
  Task<> run_background_batch();

  EngineContext& context_;
  GenerationManager& generations_;
  pb::ScrubRecord record_;
  SkippedKeyRange skipped_range_;  // Of the background pass.
  std::weak_ptr<const ScrubReport> requested_report_;
  // Values of StorageStatistics::repair_count: that record_ includes, and that a flush has made durable.
  std::uint64_t recorded_repair_count_ = 0;
  std::uint64_t flushed_repair_count_ = 0;
  Notifier pass_restarted_;
  MonotonicTime next_save_time_;
  TaskScope save_task_;
};

}  // namespace shoal::storage
