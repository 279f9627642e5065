#include "storage/state_batch.h"

#include "base/common/escape.h"
#include "base/common/hash.h"
#include "storage/byte_reader.h"
#include "storage/index/index_keys.h"
#include "storage/store.h"

namespace shoal::storage {
namespace {

constexpr std::uint8_t kBatchFormatVersion = 1;
constexpr std::uint64_t kRecordOverheadBytes = 12;
// Bound the time for which one batch occupies the background queue.
constexpr std::size_t kMaxRecordCount = 16384;
constexpr std::size_t kMaxBlobReadCount = 512;

void read_blobs(SegmentFiles& files, std::span<StateRecord> records, BatchContent content) {
  for (StateRecord& record : records) {
    if (!record.location) continue;
    const ReadMode mode =
        content == BatchContent::kBlobs ? choose_read_mode(*record.location) : ReadMode::kDirect;
    Result<Bytes> blob = files.read_blob(*record.location, 0, record.location->size, mode);
    record.is_damaged = !blob;
    record.has_transient_error = blob.code() == ErrorCode::kUnavailable;
    record.content = blob ? *std::move(blob) : Bytes(std::string(record.location->size, '\0'));
  }
}

void append_field(std::string& output, std::string_view field) {
  append_big_endian(output, static_cast<std::uint32_t>(field.size()));
  output += field;
}

}  // namespace

Result<StateBatch> read_state_batch(IndexReader& snapshot, SegmentFiles& files, std::string_view first_key,
                                    std::uint64_t max_bytes, BatchContent content) {
  StateBatch batch;
  std::size_t blob_read_count = 0;
  Status status;
  SHOAL_TRY(snapshot.scan(first_key, kFirstLocalKey, [&](std::string_view key, std::string_view value) {
    if (!batch.records.empty() && (batch.byte_count >= max_bytes || batch.records.size() == kMaxRecordCount ||
                                   blob_read_count == kMaxBlobReadCount)) {
      batch.next_key = key;
      return false;
    }
    StateRecord& record = batch.records.emplace_back(StateRecord{.key = std::string(key)});
    batch.byte_count += key.size() + kRecordOverheadBytes;
    if (!is_blob_key(key)) {
      record.content = Bytes(std::string(value));
      batch.byte_count += value.size();
      return true;
    }
    record.location = decode_location(value);
    if (!record.location) {
      status = make_error(ErrorCode::kCorruption, "malformed blob location: key={}", escape_name(key));
    } else if (content != BatchContent::kLocations) {
      batch.byte_count += record.location->size;
      ++blob_read_count;
    }
    return static_cast<bool>(status);
  }));
  SHOAL_TRY(status);
  if (content != BatchContent::kLocations) read_blobs(files, batch.records, content);
  return batch;
}

Bytes encode_records(std::span<const StateRecord> records) {
  std::size_t size = sizeof kBatchFormatVersion + sizeof(std::uint64_t);
  for (const StateRecord& record : records)
    size += kRecordOverheadBytes + record.key.size() + record.content.size();
  std::string output;
  output.reserve(size);
  append_big_endian(output, kBatchFormatVersion);
  for (const StateRecord& record : records) {
    append_field(output, record.key);
    append_field(output, record.content.view());
    append_field(output, record.is_damaged && record.location ? record.location->checksums : "");
  }
  append_big_endian(output, hash_bytes(output));
  return Bytes(std::move(output));
}

Result<std::vector<StateRecord>> decode_records(const Bytes& input) {
  const Bytes body = input.slice(0, input.size() - sizeof(std::uint64_t));
  if (input.size() <= sizeof(std::uint64_t) ||
      hash_bytes(body.view()) != read_big_endian<std::uint64_t>(input.view(), body.size())) {
    return make_error(ErrorCode::kCorruption, "checkpoint batch checksum mismatch: size={}", input.size());
  }
  ByteReader reader(body);
  if (const auto version = reader.read_integer<std::uint8_t>(); version != kBatchFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "checkpoint batch has version={}, expected {}", version,
                      kBatchFormatVersion);
  }
  std::vector<StateRecord> records;
  while (reader.has_input()) {
    StateRecord& record = records.emplace_back();
    record.key = reader.read_view(reader.read_integer<std::uint32_t>());
    record.content = reader.read_bytes(reader.read_integer<std::uint32_t>());
    const std::string_view checksums = reader.read_view(reader.read_integer<std::uint32_t>());
    record.is_damaged = !checksums.empty();
    if (record.is_damaged)
      record.location = {{}, static_cast<std::uint32_t>(record.content.size()), std::string(checksums)};
    const bool has_valid_checksums =
        checksums.empty() || checksums.size() == get_checksums_size(record.content.size());
    if (reader.has_failed() || !has_valid_checksums || record.key >= kFirstLocalKey ||
        records.size() > kMaxRecordCount) {
      return make_error(ErrorCode::kCorruption, "malformed checkpoint batch: record_index={}",
                        records.size() - 1);
    }
  }
  return records;
}

std::uint64_t update_digest(std::uint64_t digest, std::span<const StateRecord> records) {
  for (const StateRecord& record : records) {
    digest = hash_bytes(record.key, digest);
    digest = record.location ? hash_bytes(record.location->checksums, digest + record.location->size)
                             : hash_bytes(record.content.view(), digest);
  }
  return digest;
}

}  // namespace shoal::storage
