// In the index and its buffers, the value of each replicated key ends with a checksum of the key and the
// value. Unlike RocksDB's block checksums, it also covers the record while it is in memory. It is
// replica-local: the Store, checkpoints and digests have only the value.
#pragma once

#include "storage/index/hashed_key.h"
#include "storage/index/index.h"

namespace shoal::storage {

using RecordChecksum = std::uint32_t;

// A local key. It is present if every replicated record of the index has a checksum.
constexpr std::string_view kChecksummedIndexKey =
    "\xFF"
    "c";

// Leaves the value of a local key unchanged.
void append_record_checksum(HashedKey key, std::string& value);
// Returns the last bytes of `record` without verifying them, or 0 if it is too short.
RecordChecksum get_stored_checksum(std::string_view record);
// Returns the value in `record`, or fails with kCorruption.
Result<std::string_view> verify_record(HashedKey key, std::string_view record);

// Passes the verified values of the records that `scan` finds to `visitor`.
Status scan_verified_values(absl::FunctionRef<Status(ScanVisitor)> scan, ScanVisitor visitor);
// Returns a reader of the verified values of `records`.
std::shared_ptr<IndexReader> create_verifying_reader(std::shared_ptr<IndexReader> records);

}  // namespace shoal::storage
