// An open directory. An offset is the index of an entry in one point-in-time listing, which begins with
// "." and "..". Reading at offset 0 starts a new listing, as rewinddir requires.
// At least the most recent kRetainedEntryCount entries are kept, because the kernel reads again what did not
// fit the caller's buffer, and for seekdir. Seeking further back starts a new listing and skips to the index.
// That fails with kStaleHandle, until the next rewind, where the new listing differs from the first.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/runtime/async.h"
#include "client/client.h"

namespace shoal {

class DirectoryHandle {
 public:
  static constexpr std::uint64_t kRetainedEntryCount = 65536;

  using StreamFactory = std::function<std::unique_ptr<DirectoryStream>()>;

  DirectoryHandle(EventLoop& loop, InodeId inode_id, InodeId parent_id, StreamFactory open_stream);

  [[nodiscard]] InodeId get_inode_id() const { return inode_id_; }

  // Returns at most `max_size` bytes of entries in the kernel's format, and no bytes at the end.
  Task<Result<std::string>> read_entries(std::uint64_t offset, std::size_t max_size);

 private:
  // Entries in the kernel's format.
  struct EncodedPage {
    [[nodiscard]] std::uint64_t get_end_offset() const { return first_offset + positions.size() - 1; }

    std::uint64_t first_offset = 0;
    std::string bytes;
    std::vector<std::size_t> positions;  // Of each entry in `bytes`, and of their end.
  };

  static EncodedPage encode_page(std::span<const DirectoryEntry> entries, std::uint64_t first_offset);
  void restart_listing();
  // Compares the entries that follow the retained ones with `checksums_`, or extends those.
  void verify_entries(std::span<const DirectoryEntry> entries);
  // Returns the offset of the last entry that a read must fetch.
  [[nodiscard]] std::uint64_t get_required_offset(std::uint64_t offset, std::size_t max_size) const;
  // Fetches pages until the entry at `offset` is retained or the listing has ended.
  Task<Status> fetch_entry(std::uint64_t offset);

  [[nodiscard]] std::string copy_entries(std::uint64_t offset, std::size_t max_size) const;
  [[nodiscard]] std::uint64_t get_end_offset() const { return pages_.back().get_end_offset(); }

  InodeId inode_id_;
  InodeId parent_id_;
  StreamFactory open_stream_;
  std::unique_ptr<DirectoryStream> stream_;
  std::deque<EncodedPage> pages_;  // Consecutive, and never empty once there is a stream.
  bool has_ended_ = false;
  // By the end offset of each page since the last rewind: the checksum of all entries before it.
  std::map<std::uint64_t, std::size_t> checksums_;
  std::size_t checksum_ = 0;  // Of the present stream's entries.
  bool is_stale_ = false;
  // The read of a killed caller may still run when another thread reads.
  bool is_reading_ = false;
  Notifier read_finished_;
};

}  // namespace shoal
