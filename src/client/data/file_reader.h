// The reads of one handle, through the session's ContentCache. A first read of a small file is one request.
// Sequential reads prefetch in a window that grows, and many random reads of a file prefetch their chunks.
#pragma once

#include "client/cache/page_lease.h"
#include "client/data/chunk_range.h"
#include "client/session.h"

namespace shoal {

class FileReader {
 public:
  FileReader(Session& session, InodeId inode_id, PageLease& page_lease)
      : session_(session), inode_id_(inode_id), page_lease_(page_lease) {}

  // Returns fewer than `length` bytes only at the end of the file. Calls may run concurrently.
  // Fails with kWouldBlock if the pages must be pinned, or if the lease of their pin is lost.
  Task<Result<Bytes>> read(std::uint64_t offset, std::uint64_t length, bool is_pinned);

 private:
  enum class Strategy : std::uint8_t { kUncached, kRandom, kRepeated, kSequential };

  Strategy choose_strategy(std::uint64_t offset, std::uint64_t end);
  // The first retry of a read sets `deadline`. Fails with kTimeout once that has passed.
  Status check_retry_deadline(std::optional<MonotonicTime>& deadline) const;
  Task<Result<Bytes>> try_read(std::uint64_t offset, std::uint64_t end,
                               std::optional<MonotonicTime>& retry_deadline, bool is_pinned);
  // Appends one piece for each chunk to `pieces`.
  Task<Status> read_pieces(const pb::Attributes& attributes, std::uint64_t offset, std::uint64_t end,
                           Strategy strategy, std::vector<Bytes>& pieces);
  Task<Result<pb::Attributes>> read_attributes(bool is_retry, bool is_hot);
  Task<Result<Bytes>> read_piece(const pb::Attributes& attributes, ChunkRange range, Strategy strategy);
  [[nodiscard]] ContentVersion get_content_version(const pb::Attributes& attributes) const;
  // True if one request should read both the attributes and the first chunk's content.
  bool skips_first_chunk_lookup(Strategy strategy);
  void store_first_chunk(const pb::Attributes& attributes, std::uint64_t offset, const Bytes& content);
  // Returns true once the misses of this version justify loading whole chunks.
  bool count_miss(const pb::Attributes& attributes);
  // Returns the range to load for any other miss of `range`.
  [[nodiscard]] ChunkRange choose_load_range(std::uint64_t file_size, ChunkRange range,
                                             Strategy strategy) const;
  std::shared_ptr<ContentCache::Load> start_load(const pb::Attributes& attributes, ChunkRange range,
                                                 bool is_stream);
  void prefetch_chunks(const pb::Attributes& attributes, Interval indexes, bool is_stream);
  // True if the sequential reads began at the start of the file, or have continued for long.
  [[nodiscard]] bool is_stream() const;
  void read_ahead(const pb::Attributes& attributes, std::uint64_t end);

  Session& session_;
  InodeId inode_id_;
  PageLease& page_lease_;
  std::uint64_t next_offset_ = 0;
  std::uint64_t sequential_length_ = 0;  // Bytes read in order since the last seek or change of the file.
  Timestamp version_ = 0;
  Interval read_ahead_window_;           // Chunk indexes.
  std::uint64_t read_ahead_period_ = 0;  // For ContentCache::claim_read_ahead.
};

}  // namespace shoal
