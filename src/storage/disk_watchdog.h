// Detects a hung disk, also while no client writes to it.
#pragma once

#include "storage/generation_manager.h"

namespace shoal::storage {

class DiskWatchdog {
 public:
  DiskWatchdog(EngineContext& context, GenerationManager& generations)
      : context_(context), generations_(generations) {}

  Task<> run_checks();
  // Returns for how long one disk job has been running, or 0 unless that means a hung disk.
  [[nodiscard]] std::uint32_t get_hung_seconds() const;

 private:
  Task<> write_probe();

  EngineContext& context_;
  GenerationManager& generations_;
  std::uint64_t oldest_job_id_ = 0;
  // These count checks and not time, so that a pause of the process does not count.
  std::uint32_t oldest_job_seconds_ = 0;
  std::uint32_t seconds_since_write_ = 0;
  TaskScope probe_task_;
};

}  // namespace shoal::storage
