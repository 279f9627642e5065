// The kinds of TestObject. docs/promise-checker.md says which promise each one checks.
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
// Creates and removes one name.
ObjectPointer make_hot_name_object(std::string directory, bool is_directory);

// One file: file_workloads.cc.

ObjectPointer make_replace_object(std::string directory, std::size_t size);
ObjectPointer make_overwrite_object(std::string directory, std::size_t size, std::size_t writes_per_sync = 1);
ObjectPointer make_append_object(std::string directory, std::size_t writes_per_sync = 1);
// Writes, shrinks and extends in turn. Sizes are up to 4,000 times `size_unit`.
ObjectPointer make_truncate_object(std::string directory, std::size_t size_unit);
ObjectPointer make_permissions_object(std::string directory);

// Each update runs on all of `clients` at once: contended_workloads.cc.

ObjectPointer make_exclusive_create_object(std::string directory, const ClientList& clients);
ObjectPointer make_contended_append_object(std::string directory, const ClientList& clients);

}  // namespace shoal::promises
