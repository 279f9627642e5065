// Marks a new table for an early compaction if its tombstones would slow down scans: if they are dense among
// the records of all levels in their range. Scattered ones wait for the compactions by size, since dropping
// them would rewrite a whole kind of records after each flush (journal/index-compaction.md).
#pragma once

#include <rocksdb/db.h>
#include <rocksdb/table_properties.h>

#include <atomic>

namespace shoal::storage {

// For one database.
class TombstoneCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  // No table is marked before this call.
  void set_database(rocksdb::DB& database) { database_ = &database; }

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override;
  [[nodiscard]] const char* Name() const override { return "TombstoneCollectorFactory"; }

 private:
  std::atomic<rocksdb::DB*> database_ = nullptr;
};

}  // namespace shoal::storage
