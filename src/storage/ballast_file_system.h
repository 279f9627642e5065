// Lets RocksDB's writes use the emergency ballast; see storage/emergency_ballast.h.
#pragma once

#include <rocksdb/file_system.h>

#include <memory>

namespace shoal::storage {

// The ballast for a database is in the parent of the database's directory.
std::shared_ptr<rocksdb::FileSystem> create_ballast_file_system();

}  // namespace shoal::storage
