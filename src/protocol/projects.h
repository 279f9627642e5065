// The rules of projects that clients, servers and tools share. See docs/projects.md.
#pragma once

#include <sys/stat.h>

#include "proto/namespace.pb.h"
#include "protocol/stripes.h"

namespace shoal {

// The inode id of a project's root directory.
using ProjectId = InodeId;
constexpr ProjectId kNoProject = 0;

// Keeps sums and differences of usage within 63 bits.
constexpr std::uint64_t kMaxProjectLimit = std::uint64_t{1} << 62;

// For a pb::Entry or pb::Attributes. The entry of a root is in a directory outside every project.
bool is_project_root(const auto& record) {
  return record.project_id() != kNoProject && record.project_id() == record.inode_id();
}

inline void add_usage(pb::ProjectUsage& sum, const pb::ProjectUsage& usage, int factor = 1) {
  sum.set_bytes(sum.bytes() + factor * usage.bytes());
  sum.set_files(sum.files() + factor * usage.files());
  sum.set_unlinked_bytes(sum.unlinked_bytes() + factor * usage.unlinked_bytes());
  sum.set_unlinked_files(sum.unlinked_files() + factor * usage.unlinked_files());
}

inline bool is_zero(const pb::ProjectUsage& usage) {
  return usage.bytes() == 0 && usage.files() == 0 && usage.unlinked_bytes() == 0 &&
         usage.unlinked_files() == 0;
}

// Includes the blocks that an open write has mapped beyond the size.
inline pb::ProjectUsage get_charged_usage(const pb::Attributes& attributes) {
  pb::ProjectUsage usage;
  usage.set_files(1);
  if (S_ISREG(attributes.mode())) {
    const std::uint64_t block_count = attributes.has_block_map()
                                          ? count_data_blocks(attributes.block_map())
                                          : count_file_blocks(get_stored_size(attributes));
    usage.set_bytes(static_cast<std::int64_t>(block_count * kFileBlockSize));
  }
  if (attributes.link_count() != 0) return usage;
  usage.set_unlinked_bytes(usage.bytes());
  usage.set_unlinked_files(1);
  return usage;
}

inline void apply_project_changes(const pb::SetProject& changes, pb::Project& project) {
  if (changes.has_path()) project.set_path(changes.path());
  if (changes.has_max_bytes()) project.set_max_bytes(changes.max_bytes());
  if (changes.has_max_files()) project.set_max_files(changes.max_files());
  if (changes.removes_max_bytes()) project.clear_max_bytes();
  if (changes.removes_max_files()) project.clear_max_files();
  if (changes.has_is_suspect()) project.set_is_suspect(changes.is_suspect());
}

inline bool has_quota(const pb::Project& project) {
  return project.has_max_bytes() || project.has_max_files();
}

// The growth that a quota permits. A field is negative above its limit.
struct Headroom {
  Headroom(const pb::Project& project, const pb::ProjectUsage& usage)
      : bytes(static_cast<std::int64_t>(project.has_max_bytes() ? project.max_bytes() : kMaxProjectLimit) -
              usage.bytes()),
        files(static_cast<std::int64_t>(project.has_max_files() ? project.max_files() : kMaxProjectLimit) -
              usage.files()) {}

  // A limit does not concern a change that adds nothing to its amount.
  [[nodiscard]] bool permits(std::int64_t added_bytes, std::int64_t added_files) const {
    return (added_bytes <= 0 || added_bytes <= bytes) && (added_files <= 0 || added_files <= files);
  }

  std::int64_t bytes;
  std::int64_t files;
};

}  // namespace shoal
