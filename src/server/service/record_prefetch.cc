#include "server/service/record_prefetch.h"

#include <algorithm>

#include "protocol/protocol_limits.h"
#include "server/service/operation.h"
#include "state/namespace/file_data.h"
#include "state/namespace/listing.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// Covers the sample of describe_directory_share.
constexpr std::size_t kShortScanKeyCount = 64;

// Returns 0 for the operations whose scans usually end at their first key.
std::size_t get_scan_limit(const pb::SetRequest& request) {
  if (request.has_list_wide_directory()) return request.list_wide_directory().limit() + 1;
  if (request.has_list_narrow_directory() || request.has_scan_records()) return kMaxListingPageSize + 1;
  return request.has_describe_directory_share() ? kShortScanKeyCount : 0;
}

std::vector<std::string> list_blob_keys(SetState& state, const pb::SetRequest& request) {
  std::vector<std::string> blob_keys;
  for (const pb::BlobRange& range : request.read_blobs().ranges())
    blob_keys.push_back(make_blob_key(range.slot(), range.blob_id()));
  if (!request.has_read_chunk()) return blob_keys;
  const pb::ReadChunk& read = request.read_chunk();
  const Result<std::optional<pb::Chunk>> result = find_chunk(state, read.inode_id(), read.chunk_index());
  if (!result) return blob_keys;
  const std::optional<pb::Chunk>& chunk = *result;
  if (!chunk) return blob_keys;
  for (const pb::Extent& extent : chunk->extents())
    blob_keys.push_back(make_blob_key(get_chunk_slot(read.inode_id(), read.chunk_index()), extent.blob_id()));
  return blob_keys;
}

}  // namespace

std::vector<std::string> list_inode_keys(SetState& state, const std::vector<std::string>& keys) {
  std::vector<std::string> inode_keys;
  for (const std::string& key : keys) {
    if (get_table(key) != Table::kNarrowEntry && get_table(key) != Table::kWideEntry) continue;
    const Result<std::optional<pb::Entry>> result = get_record<pb::Entry>(state.store, key);
    if (!result) break;
    if (const std::optional<pb::Entry>& entry = *result; entry && state.owns(get_slot(entry->inode_id())))
      inode_keys.push_back(make_inode_key(entry->inode_id()));
  }
  return inode_keys;
}

Task<> prefetch_records(SetState& state, const pb::SetRequest& request) {
  // The batch of a search preloads its records when it is served.
  if (request.get_many_attributes().has_filter()) co_return;
  const ReadSet reads = get_read_set(state, request);
  const std::vector<std::string> keys = reads.list_keys();
  co_await state.store.prefetch_keys(keys);
  co_await state.store.prefetch_keys(list_inode_keys(state, keys));
  co_await state.store.prefetch_keys(list_blob_keys(state, request));
}

Task<> prefetch_scans(SetState& state, const pb::SetRequest& request) {
  if (get_scan_limit(request) == 0) co_return;
  const ReadSet reads = get_read_set(state, request);
  for (KeyRange range : reads.ranges) {
    if (request.has_list_wide_directory()) {
      const pb::ListWideDirectory& page = request.list_wide_directory();
      range.begin =
          make_entry_key(get_table(range.begin), to_key_parts(page.listing().directory_id(), page.start()));
    }
    co_await state.store.prefetch_range(std::move(range.begin), std::move(range.end),
                                        get_scan_limit(request));
  }
}

}  // namespace shoal
