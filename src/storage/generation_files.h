// Building, loading and removing the files of a generation. Every call blocks.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/blob/blob_catalog.h"
#include "storage/index/index_keys.h"
#include "storage/index/key_checksum.h"
#include "storage/log/log_directory.h"
#include "storage/log/segment_allocator.h"

namespace shoal::storage {

class MigratingIndex;

struct GenerationFiles {
  std::shared_ptr<Index> index;
  std::shared_ptr<SegmentFiles> segments;
};

// Creates an empty index if there is none.
Result<GenerationFiles> open_generation_files(Disk& disk, IndexFactory& index_factory,
                                              GenerationId generation_id);
// Requires that the index is closed.
Status remove_generation_files(Disk& disk, IndexFactory& index_factory, GenerationId generation_id);

// Fills a new generation from checkpoint batches. After a failure, the generation must be abandoned.
class GenerationBuilder {
 public:
  GenerationBuilder(GenerationFiles files, const StorageOptions& options)
      : files_(std::move(files)), options_(options) {}

  [[nodiscard]] const GenerationFiles& get_files() const { return files_; }
  // Counts the blobs that arrived without their content.
  [[nodiscard]] std::uint64_t get_damaged_blob_count() const { return damaged_blob_count_; }
  Status add_batch(const Bytes& content);
  // Makes the generation durable, with an empty log after `position`.
  Status finish(const AppliedPosition& position);

 private:
  using KeyValues = std::vector<std::pair<std::string, std::string>>;

  Status add_blobs(std::span<const std::string> keys, std::span<const BlobContent> blobs, KeyValues& writes);
  Status write_to_index(const KeyValues& writes);

  GenerationFiles files_;
  StorageOptions options_;
  SegmentPosition pack_end_{kFirstPackId, 0};
  UsageTable usage_table_;
  std::optional<std::string> last_key_;
  KeyChecksum key_checksum_{.end_key = std::string(kFirstLocalKey)};
  std::uint64_t damaged_blob_count_ = 0;
};

struct LoadedGeneration {
  GenerationFiles files;
  AppliedPosition position;
  UsageTable usage_table;
  LogDirectory directory;
  WritableSegment first_segment;
  LogIndex torn_last_index = 0;                     // As in RecoveryReport.
  std::shared_ptr<MigratingIndex> migrating_index;  // Equals files.index if that lacks checksums, or is null.
  std::uint64_t cleaning_pass_number = 0;
};

// Recovers the log and creates a segment to continue it. If synced entries were lost, `record_data_loss`
// runs before anything hides that. Fails with kCorruption if the index is unusable or older than
// `superblock` requires, or if the log is unreadable.
Result<LoadedGeneration> load_generation(Disk& disk, GenerationFiles files, const pb::Superblock& superblock,
                                         std::uint64_t first_segment_bytes,
                                         absl::FunctionRef<Status()> record_data_loss);

}  // namespace shoal::storage
