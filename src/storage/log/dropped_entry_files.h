// The files in which a replica keeps log entries that its group has dropped.
#pragma once

#include "storage/engine_context.h"

namespace shoal::storage {

class DroppedEntryFiles {
 public:
  explicit DroppedEntryFiles(EngineContext& context) : context_(context) {}

  // Blocks.
  Status load_paths();
  Task<> refresh_paths();
  // As in StorageEngine.
  [[nodiscard]] const std::vector<std::string>& get_paths() const { return paths_; }
  Task<Status> save_entries(StorageEngine& engine, EntrySelection selection);

 private:
  EngineContext& context_;
  std::vector<std::string> paths_;
};

}  // namespace shoal::storage
