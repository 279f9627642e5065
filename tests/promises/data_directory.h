// Operations on the data directory of a stopped server.
#pragma once

#include <filesystem>
#include <map>

namespace shoal::promises {

// Makes `directory` equal to `copy`. The files that both have keep their inodes, as after a snapshot's
// rollback.
void restore_in_place(const std::filesystem::path& copy, const std::filesystem::path& directory);

// Returns a hash of each regular file's content, by its path relative to `directory`.
std::map<std::filesystem::path, std::size_t> hash_files(const std::filesystem::path& directory);

}  // namespace shoal::promises
