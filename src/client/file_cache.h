// A cache of one file outside the client, such as a kernel's, that uses pages and the size without asking.
#pragma once

#include "client/types.h"
#include "layout/page_ranges.h"
#include "runtime/task.h"

namespace shoal {

class FileCache {
 public:
  virtual ~FileCache() = default;

  // Returns once the cache holds nothing older than `attributes`. They may be older than earlier ones.
  virtual Task<> apply_attributes(Attributes attributes) = 0;
  // Offers the whole content of a small file, as of `version`.
  virtual void add_content(std::uint64_t version, Bytes content) = 0;
  // Until `expiry_time`, no other session's change returns before apply_attributes has.
  virtual void extend_watch(MonotonicTime expiry_time) = 0;
  // Writes back the modified pages in `pages`, and returns once the cache has none of `pages`.
  virtual Task<> remove_pages(PageRanges pages) = 0;
};

}  // namespace shoal
