#include "state/migration/export_blobs.h"

#include <algorithm>

#include "storage/blob/blob_location.h"

namespace shoal {
namespace {

using storage::kChecksumBlockBytes;

// Fails if the blob has been removed meanwhile.
Task<Result<Bytes>> read_intact_blocks(Store& store, std::uint64_t size, pb::Record& record) {
  std::string content;
  for (std::uint64_t offset = 0; offset < size; offset += kChecksumBlockBytes) {
    const std::uint64_t length = std::min(kChecksumBlockBytes, size - offset);
    const Result<Bytes> block = co_await store.read_blob(record.key(), offset, length);
    if (block.code() == ErrorCode::kCorruption) {
      record.add_damaged_block_offsets(offset);
      content.append(length, '\0');
    } else {
      SHOAL_CO_TRY(block);
      content += block->view();
    }
  }
  co_return Bytes(std::move(content));
}

}  // namespace

Task<Result<std::vector<Bytes>>> read_export_blobs(Store& store, ExportBatch& output) {
  Result<std::vector<Bytes>> intact_payloads = co_await store.read_blobs(output.blobs);
  if (intact_payloads.code() != ErrorCode::kCorruption) co_return intact_payloads;
  std::vector<Bytes> payloads;
  for (pb::Record& record : *output.batch.mutable_records()) {
    if (!record.has_value() || !is_blob_key(record.key())) continue;
    const std::uint64_t size = store.get_blob_size(output.blobs[payloads.size()].location);
    SHOAL_CO_ASSIGN(Bytes content, co_await read_intact_blocks(store, size, record));
    payloads.push_back(std::move(content));
  }
  co_return payloads;
}

}  // namespace shoal
