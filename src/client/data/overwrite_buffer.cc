#include "client/data/overwrite_buffer.h"

#include "client/data/chunk_reader.h"
#include "client/data/file_writer.h"
#include "protocol/stripes.h"

namespace shoal {
namespace {

// Reading and rewriting this many bytes costs less than the commits of another write.
constexpr std::uint64_t kMaxGapLength = 64 * kKiB;

using RangeIterator = OverwriteBuffer::RangeMap::const_iterator;

std::uint64_t get_end(RangeIterator range) { return range->first + range->second.size(); }

// Ranges of one chunk that become one write, with the file's bytes between them.
struct MergedRange {
  RangeIterator first;
  RangeIterator last;
};

std::vector<MergedRange> merge_ranges(const OverwriteBuffer::RangeMap& ranges, std::uint64_t max_gap_length) {
  std::vector<MergedRange> merged;
  for (auto range = ranges.begin(); range != ranges.end(); ++range) {
    if (!merged.empty() && range->first - get_end(merged.back().last) <= max_gap_length &&
        get_chunk_index(range->first) == get_chunk_index(merged.back().first->first)) {
      merged.back().last = range;
    } else {
      merged.push_back({range, range});
    }
  }
  return merged;
}

Task<Result<Bytes>> fill_gaps(Session& session, const pb::Attributes& attributes, MergedRange merged) {
  if (merged.first == merged.last) co_return Bytes(std::string(merged.first->second));
  const std::uint64_t offset = merged.first->first;
  const ChunkRange span = get_chunk_range(get_chunk_index(offset), offset, get_end(merged.last));
  SHOAL_CO_ASSIGN(const Bytes saved, co_await read_chunk_range(session, attributes, span));
  std::string content(saved.view());
  content.resize(span.get_length());
  for (auto range = merged.first; range != std::next(merged.last); ++range)
    content.replace(range->first - offset, range->second.size(), range->second);
  co_return Bytes(std::move(content));
}

}  // namespace

void OverwriteBuffer::add_write(std::uint64_t offset, std::string_view content, std::size_t charged_bytes,
                                MonotonicTime now, std::int64_t modification_time) {
  if (empty()) start_time_ = now;
  charged_bytes_ += charged_bytes;
  modification_time_ = modification_time;
  while (!content.empty()) {
    const std::string_view part = content.substr(0, kChunkSize - offset % kChunkSize);
    add_range(offset, part);
    offset += part.size();
    content.remove_prefix(part.size());
  }
}

void OverwriteBuffer::add_range(std::uint64_t offset, std::string_view content) {
  auto range = ranges_.upper_bound(offset);
  if (range != ranges_.begin() && get_end(std::prev(range)) >= offset &&
      get_chunk_index(std::prev(range)->first) == get_chunk_index(offset)) {
    --range;
  } else {
    range = ranges_.emplace_hint(range, offset, "");
  }
  range->second.replace(offset - range->first, content.size(), content);
  for (auto next = std::next(range); next != ranges_.end() && next->first < get_end(range);
       next = ranges_.erase(next)) {
    if (get_end(next) > get_end(range)) range->second.append(next->second, get_end(range) - next->first);
  }
}

Task<Status> OverwriteBuffer::save_writes(Session& session, InodeId inode_id, PageLease& page_lease,
                                          pb::TailChange tail_change) const {
  pb::Attributes attributes;
  if (merge_ranges(ranges_, kMaxGapLength).size() != ranges_.size())
    SHOAL_CO_TRY(co_await read_first_chunk(session, inode_id, {}, attributes));
  // A shorter gap than a block fills no hole.
  const bool has_holes = get_stored_size(attributes) != attributes.size();
  const std::vector<MergedRange> merged =
      merge_ranges(ranges_, has_holes ? kFileBlockSize - 1 : kMaxGapLength);

  const auto write_range = [&](std::uint64_t offset, Bytes content) -> Task<Status> {
    PageLease::Access access;
    FileWriter writer(session, inode_id, page_lease, access);
    writer.set_tail_change(tail_change);
    co_return to_status(co_await writer.write_batch(offset, std::move(content), modification_time_));
  };
  // The groups bound the memory of the gaps.
  for (std::span<const MergedRange> remaining = merged; !remaining.empty();) {
    const std::span<const MergedRange> group =
        remaining.first(std::min(remaining.size(), kMaxConcurrentChunkCount));
    // The earlier groups have changed the version, which a read of the first chunk checks.
    if (remaining.size() != merged.size() && attributes.inode_id() != 0 &&
        group.front().first->first < kChunkSize)
      SHOAL_CO_TRY(co_await read_first_chunk(session, inode_id, {}, attributes));
    remaining = remaining.subspan(group.size());
    std::vector<Task<Result<Bytes>>> reads;
    for (const MergedRange& range : group) reads.push_back(fill_gaps(session, attributes, range));
    std::vector<Result<Bytes>> contents = co_await await_all(session.get_loop(), std::move(reads));
    std::vector<Task<Status>> writes;
    for (std::size_t index = 0; index < group.size(); ++index) {
      SHOAL_CO_TRY(contents[index]);
      writes.push_back(write_range(group[index].first->first, *std::move(contents[index])));
    }
    SHOAL_CO_TRY(combine_statuses(co_await await_all(session.get_loop(), std::move(writes))));
  }
  co_return {};
}

}  // namespace shoal
