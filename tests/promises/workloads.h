// The kinds of TestObject. README.md says which promise each one checks.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "promises/test_object.h"

namespace shoal::promises {

using ObjectPointer = std::unique_ptr<TestObject>;

// Names: name_workloads.cc. Objects may share `parent`; their names in it begin with a unique prefix.

// Publishes `file_count` files into `parent`, each under a temporary name first.
ObjectPointer make_publish_object(std::string directory, std::string parent, Version file_count);
// Renames one file or directory to a new name each time, in each of `parents` in turn.
ObjectPointer make_rename_object(std::string directory, std::vector<std::string> parents, bool is_directory,
                                 Version final_version);
enum class HotNameType : std::uint8_t { kFile, kDirectory, kAlternating };
// Creates and removes one name.
ObjectPointer make_hot_name_object(std::string directory, HotNameType type);

// One file: file_workloads.cc.

ObjectPointer make_replace_object(std::string directory, std::size_t size);
// Replaces the file with one call of FileSystem::publish_file.
ObjectPointer make_atomic_replace_object(std::string directory, std::size_t size);
ObjectPointer make_contended_replace_object(std::string directory, const ClientList& clients);
ObjectPointer make_contended_overwrite_object(std::string directory, const ClientList& clients);
ObjectPointer make_rewrite_object(std::string directory);
ObjectPointer make_hole_object(std::string directory, std::size_t size);
ObjectPointer make_overwrite_object(std::string directory, std::size_t size, std::size_t writes_per_sync = 1);
ObjectPointer make_append_object(std::string directory, std::size_t writes_per_sync = 1,
                                 std::size_t item_size = 100);
// Writes, shrinks and extends in turn. Sizes are up to 4,000 times `size_unit`.
ObjectPointer make_truncate_object(std::string directory, std::size_t size_unit);
// Observers read these through descriptors that they hold for seconds.
ObjectPointer make_cached_overwrite_object(std::string directory);
ObjectPointer make_cached_append_object(std::string directory);
ObjectPointer make_cached_truncate_object(std::string directory);
enum class ContentChange : std::uint8_t { kOverwrite, kAppend, kTruncate };
ObjectPointer make_quiet_file_object(std::string directory, ContentChange change, bool holds_descriptor);
ObjectPointer make_file_time_object(std::string directory);
// Unlinks and replaces a file that observers have open.
ObjectPointer make_unlinked_object(std::string directory, std::size_t size);
ObjectPointer make_permissions_object(std::string directory);
// Creates and removes further names of the file in `parent`.
ObjectPointer make_hard_link_object(std::string directory, std::string parent);
ObjectPointer make_extended_attribute_object(std::string directory);
ObjectPointer make_symbolic_link_object(std::string directory);
// Overwrites kRegionSize bytes at `offset` of `path`, which several objects share.
constexpr std::size_t kRegionSize = 10'000;
ObjectPointer make_region_object(std::string directory, std::string path, std::uint64_t offset,
                                 std::size_t writes_per_sync);

// Path resolution: path_workloads.cc.

struct AccessOptions {
  bool changes_directory = false;  // An ancestor of the file, instead of the file.
  bool uses_acl = false;           // Instead of the mode.
  bool is_deep = false;            // Three more directories are between that ancestor and the file.
};
// Grants and revokes an unprivileged user's access to a file. Needs root.
ObjectPointer make_access_object(std::string directory, AccessOptions options);
// Moves a directory between parents, while observers resolve ".." from a descriptor of it.
ObjectPointer make_moved_directory_object(std::string directory);
// Renames and moves a directory, while observers stat a file three directories below it.
ObjectPointer make_renamed_ancestor_object(std::string directory);

// Changes the files of a directory in turn, while observers list it and use each entry: walk_workload.cc.

ObjectPointer make_walk_object(std::string directory);

// Shared mappings: mapping_workloads.cc.

// Writes or stores one Word of a file that several objects share. Observers load it from mappings.
ObjectPointer make_mapped_word_object(std::string directory, WriteOptions options);
// All mounts increment the Word at `offset` with an atomic instruction.
ObjectPointer make_mapped_counter_object(std::string directory, std::uint64_t offset);

// A counter at `counter_offset` that all clients increment under a lock: lock_workload.cc.

ObjectPointer make_lock_object(std::string directory, LockKind kind, std::uint64_t counter_offset);

// Several of `clients` compete for one name: claim_workloads.cc.

ObjectPointer make_exclusive_create_object(std::string directory, const ClientList& clients,
                                           std::size_t threads_per_client);
// Renames a file of each client to one name in `parent`, with RENAME_NOREPLACE.
ObjectPointer make_exclusive_rename_object(std::string directory, const ClientList& clients,
                                           std::string parent);
// Renames one file to a name of each client in `parent`, or unlinks it.
ObjectPointer make_contended_removal_object(std::string directory, const ClientList& clients,
                                            std::string parent);
// Renames files to names that only depend on their present ones, so that several callers make the same
// rename.
ObjectPointer make_contended_rename_object(std::string directory, const ClientList& clients);

// Removes an empty directory, or creates a file in it.
ObjectPointer make_contended_rmdir_object(std::string directory, const ClientList& clients);

// Several of `clients` append to one file at once: append_workload.cc.

struct AppendOptions {
  std::size_t item_size = 72;
  Version round_count = 50;
  std::size_t max_appender_count = kMaxClientCount;
};
// The appenders of the first round create the file.
ObjectPointer make_contended_append_object(std::string directory, const ClientList& clients,
                                           AppendOptions options);

}  // namespace shoal::promises
