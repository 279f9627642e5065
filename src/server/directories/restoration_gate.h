// Keeps a revived set from serving its share of a wide directory before
// server/directories/entry_restoration.h has restored the entries that its survivor missed. It has no effect
// on a set that was never revived.
#pragma once

#include "base/common/generation_cache.h"
#include "server/directories/attachment_fetcher.h"

namespace shoal {

class RestorationGate {
 public:
  explicit RestorationGate(LeaderContext& context) : context_(context), attachments_(context) {}

  // Returns a directory whose wide entries `request` reads and this set may lack, or else 0.
  Result<InodeId> find_unrestored_directory(const pb::SetRequest& request);
  // Fails with kUnavailable if the directory's home does not answer.
  Task<Status> restore_directory(InodeId directory_id);

 private:
  Result<bool> may_lack_entries(InodeId directory_id);

  LeaderContext& context_;
  AttachmentFetcher attachments_;  // Restores the entries before it returns an attachment.
  // The start of each directory's last complete restoration. An eviction only repeats a request to the home.
  GenerationCache<InodeId, Timestamp> restoration_times_{4096};
};

}  // namespace shoal
