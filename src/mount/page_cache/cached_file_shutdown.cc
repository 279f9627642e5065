// Saves the stores to a file's mappings when the mount ends, or reports their loss.
#include "mount/page_cache/cached_file.h"

namespace shoal {

Task<> CachedFile::revoke_writable_pages() {
  const PageRanges all_pages(get_pages(0));
  co_await remove_pages(all_pages);
  is_writeback_finished_ = true;
}

void CachedFile::record_disconnection() {
  // A second report could have a later timestamp, and affect a program that has started since.
  if (!lease_->is_writable() || is_empty(writable_pages_) || std::exchange(is_writeback_finished_, true))
    return;
  kernel_.loop.get_logger().warn(
      "the FUSE connection has ended while inode {} may be mapped; unsynced stores are lost", inode_id_);
  lease_->record_failed_writeback();
}

}  // namespace shoal
