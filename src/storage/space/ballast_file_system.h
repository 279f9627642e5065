// Lets RocksDB's writes use the emergency ballast; see storage/space/emergency_ballast.h.
#pragma once

#include <rocksdb/file_system.h>

#include <filesystem>
#include <memory>

namespace shoal::storage {

std::filesystem::path get_ballast_path(const std::filesystem::path& database_directory);

std::shared_ptr<rocksdb::FileSystem> create_ballast_file_system();

}  // namespace shoal::storage
