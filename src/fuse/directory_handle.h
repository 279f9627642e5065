// An open directory. An offset is the index of an entry in one point-in-time listing, which begins with
// "." and "..". Reading at offset 0 starts a new listing, as rewinddir requires.
// The most recent kRetainedEntryCount entries are kept, because the kernel reads again what did not fit the
// caller's buffer, and for seekdir. Seeking further back starts a new listing and skips to the index.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "client/client.h"
#include "runtime/async.h"

namespace shoal {

class DirectoryHandle {
 public:
  static constexpr std::uint64_t kRetainedEntryCount = 65536;

  using StreamFactory = std::function<std::unique_ptr<DirectoryStream>()>;

  DirectoryHandle(EventLoop& loop, InodeId inode_id, InodeId parent_id, StreamFactory open_stream);

  // Returns at most `max_size` bytes of entries in the kernel's format, and no bytes at the end.
  Task<Result<std::string>> read_entries(std::uint64_t offset, std::size_t max_size);

 private:
  void restart_listing();
  // Fetches pages until the entry at `offset` is retained or the listing has ended.
  Task<Status> fetch_entry(std::uint64_t offset);
  void discard_old_entries();
  [[nodiscard]] std::string encode_entries(std::uint64_t offset, std::size_t max_size) const;
  [[nodiscard]] std::uint64_t get_end_offset() const { return first_offset_ + entries_.size(); }

  InodeId inode_id_;
  InodeId parent_id_;
  StreamFactory open_stream_;
  std::unique_ptr<DirectoryStream> stream_;
  std::deque<DirectoryEntry> entries_;
  std::uint64_t first_offset_ = 0;
  bool has_ended_ = false;
  // The read of a killed caller may still run when another thread reads.
  bool is_reading_ = false;
  Notifier read_finished_;
};

}  // namespace shoal
