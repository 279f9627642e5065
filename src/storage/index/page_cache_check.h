// Tells whether RocksDB's reads of table files would wait for the disk, and can refuse those that would.
// RocksDB's own kBlockCacheTier also refuses what the much larger page cache holds.
#pragma once

#include <rocksdb/env.h>

namespace shoal::storage {

// Covers the reads that this thread makes through get_page_cache_checking_env while it exists.
class PageCacheCheck {
 public:
  explicit PageCacheCheck(bool refuses_misses);
  PageCacheCheck(const PageCacheCheck&) = delete;
  PageCacheCheck& operator=(const PageCacheCheck&) = delete;
  ~PageCacheCheck();

  [[nodiscard]] bool refuses_misses() const { return refuses_misses_; }
  [[nodiscard]] bool has_miss() const { return has_miss_; }
  void record_miss() { has_miss_ = true; }

 private:
  PageCacheCheck* outer_check_;
  bool refuses_misses_;
  bool has_miss_ = false;
};

rocksdb::Env* get_page_cache_checking_env();

}  // namespace shoal::storage
