// The blocking part of opening a data directory.
#pragma once

#include "storage/generation_files.h"
#include "storage/superblock.h"

namespace shoal::storage {

struct StartupState {
  OpenedSuperblock superblock;
  LoadedGeneration generation;
  RecoveryReport report;
};

// Loads the current generation. Starts an empty one in a new directory, and in place of a damaged index.
Result<StartupState> load_data_directory(EventLoop& loop, Disk& disk, IndexFactory& index_factory,
                                         const StorageOptions& options);

}  // namespace shoal::storage
