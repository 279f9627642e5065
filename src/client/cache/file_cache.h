// A cache of one file outside the client, such as a kernel's, that uses pages and the size without asking.
#pragma once

#include "base/runtime/task.h"
#include "client/types.h"
#include "protocol/file_cache_rules.h"
#include "protocol/page_ranges.h"

namespace shoal {

// A cache may use its size for this long after its watch has expired.
constexpr Duration kSizeGracePeriod = kMinSizeLifetime - kShortWatchTerm;

class FileCache {
 public:
  virtual ~FileCache() = default;

  // Starts to remove whatever is older than `attributes`, which may be older than earlier ones.
  virtual void add_attributes(const Attributes& attributes) = 0;
  virtual Task<> wait_until_applied() = 0;
  // True while the cache may use a page or size that is older than the attributes that it has.
  [[nodiscard]] virtual bool has_unapplied_attributes() const = 0;
  // Returns false once only the size remains to be applied, if that may need pages that the writer has
  // pinned.
  virtual Task<bool> try_wait_until_applied() {
    co_await wait_until_applied();
    co_return true;
  }
  // Offers the whole content of a small file, as of `version`.
  virtual void add_content(std::uint64_t version, Bytes content) = 0;
  // Until `expiry_time`, no other session's change returns before the cache has applied it. The time can
  // be earlier than that of the previous call.
  virtual void extend_watch(MonotonicTime expiry_time) = 0;
  // Writes back the modified pages in `pages`, and returns once the cache has none of `pages`.
  virtual Task<> remove_pages(PageRanges pages) = 0;
  // True if a process executes the file. The cache then keeps its page permit, and other sessions' changes
  // fail.
  virtual Task<bool> is_executed() { co_return false; }
  // True if a process may have a shared writable mapping, of which the cache learns only at its first fault.
  [[nodiscard]] virtual bool allows_writable_mapping() const { return false; }

  // For a cache that buffers writes while FileWatches::may_buffer_writes is true.

  // True while the file may have the session's open tail.
  [[nodiscard]] virtual bool has_buffered_writes() const { return false; }
  // Returns once every buffered write has been saved or has failed.
  virtual Task<> drain_writes() { co_return; }
};

}  // namespace shoal
