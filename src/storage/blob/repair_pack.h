// The pack that receives the intact copies of damaged blobs. Writing them in place would put the synced
// neighbours in their blocks at risk.
#pragma once

#include "storage/blob/blob_catalog.h"
#include "storage/engine_context.h"
#include "storage/log/segment_files.h"

namespace shoal::storage {

class RepairPack {
 public:
  RepairPack(EngineContext& context, std::shared_ptr<SegmentFiles> files, BlobCatalog& catalog)
      : context_(context), files_(std::move(files)), catalog_(catalog), append_finished_(context.loop) {}

  // Writes and syncs `blobs`. The caller must put the locations into the catalog before it suspends.
  // `blobs` have the locations of the damaged copies. A pack that holds one of them receives no further blob.
  Task<Result<PackAppend>> append_blobs(std::vector<BlobContent> blobs);
  // Returns true if the segment may be cleaned: it then receives no further blob.
  bool try_release_segment(SegmentId segment_id, const SegmentUsage& usage);

 private:
  EngineContext& context_;
  std::shared_ptr<SegmentFiles> files_;
  BlobCatalog& catalog_;
  std::optional<SegmentPosition> end_;  // Absent during an append, and after a failed one.
  std::optional<SegmentId> appending_pack_id_;
  Notifier append_finished_;
};

}  // namespace shoal::storage
