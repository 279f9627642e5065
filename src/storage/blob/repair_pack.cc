#include "storage/blob/repair_pack.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "storage/space/space_monitor.h"

namespace shoal::storage {
namespace {

// The cleaner never merges packs, so a smaller one would keep a file and its padding for a few blobs.
constexpr std::uint64_t kMinCleanedPackBytes = 256 * kKiB;

}  // namespace

Task<Result<PackAppend>> RepairPack::append_blobs(std::vector<BlobContent> blobs) {
  while (appending_pack_id_) co_await append_finished_.wait();
  // The fault that damaged a blob of this pack may affect the whole file, and with it the new copies.
  const auto is_in_open_pack = [this](const BlobContent& blob) {
    return blob.location.position.segment_id == end_->segment_id;
  };
  if (end_ && std::ranges::any_of(blobs, is_in_open_pack)) end_.reset();
  const SegmentPosition start = end_ ? *end_ : SegmentPosition{catalog_.allocate_pack_id(), 0};
  end_.reset();
  appending_pack_id_ = start.segment_id;
  const absl::Cleanup finish_append = [this] {
    appending_pack_id_.reset();
    append_finished_.notify_all();
  };
  Future<Result<PackAppend>> job =
      context_.run_on_disk(DiskQueue::kBackground, [files = files_, start, contents = std::move(blobs)] {
        return files->append_to_pack(start, contents);
      });
  const Result<PackAppend> written = co_await job;
  catalog_.modify_usage(start.segment_id).allocated_bytes = written ? written->end_offset : start.offset;
  if (written && written->end_offset < get_max_segment_bytes(context_))
    end_ = {start.segment_id, written->end_offset};
  co_return written;
}

bool RepairPack::try_release_segment(SegmentId segment_id, const SegmentUsage& usage) {
  if (appending_pack_id_ == segment_id) return false;
  if (!end_ || end_->segment_id != segment_id) return true;
  if (usage.get_live_bytes() > 0 && end_->offset < kMinCleanedPackBytes) return false;
  end_.reset();
  return true;
}

}  // namespace shoal::storage
