// The root record of a data directory, stored twice in one file. A save writes and syncs one copy after
// the other, so a completed save survives a later torn write and damage to either copy. Every call blocks.
#pragma once

#include <memory>

#include "base/runtime/disk.h"
#include "proto/storage.pb.h"

namespace shoal::storage {

struct OpenedSuperblock {
  std::shared_ptr<File> file;
  pb::Superblock content;
};

// Changes nothing. Returns an empty record if the directory has no superblock.
Result<pb::Superblock> read_superblock(Disk& disk);

// Creates the file if the directory is new. Both copies are valid and durable afterwards.
Result<OpenedSuperblock> open_superblock(Disk& disk);

// Requires a greater sequence than that of the previous save.
Status save_superblock(File& file, const pb::Superblock& content);

// Returns a new id. The generation counts as obsolete until switch_generation, so a crash leaks no files.
std::uint64_t allocate_generation(pb::Superblock& content);
// Makes `generation_id` current and the previous generation obsolete.
void switch_generation(pb::Superblock& content, std::uint64_t generation_id);
void remove_obsolete_generation(pb::Superblock& content, std::uint64_t generation_id);
// Returns 0 if no pass has freed space of the generation.
std::uint64_t get_cleaning_pass_number(const pb::Superblock& content, std::uint64_t generation_id);

}  // namespace shoal::storage
