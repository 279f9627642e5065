#include "storage/index/record_checksum.h"

#include "base/common/escape.h"
#include "storage/index/index_keys.h"

namespace shoal::storage {
namespace {

bool has_checksum(std::string_view key) { return !key.starts_with(kFirstLocalKey.front()); }

RecordChecksum compute_checksum(HashedKey key, std::string_view value) {
  return static_cast<RecordChecksum>(hash_bytes(value) + key.hash);
}

class VerifyingReader final : public IndexReader {
 public:
  explicit VerifyingReader(std::shared_ptr<IndexReader> records) : records_(std::move(records)) {}

  Result<std::optional<std::string>> get(std::string_view key) override {
    SHOAL_ASSIGN(std::optional<std::string> record, records_->get(key));
    if (!record) return record;
    SHOAL_ASSIGN(const std::string_view value, verify_record(HashedKey(key), *record));
    record->resize(value.size());
    return record;
  }

  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return scan_verified_values([&](ScanVisitor verify) { return records_->scan(begin, end, verify); },
                                visitor);
  }

 private:
  std::shared_ptr<IndexReader> records_;
};

}  // namespace

void append_record_checksum(HashedKey key, std::string& value) {
  if (has_checksum(key.bytes)) append_big_endian(value, compute_checksum(key, value));
}

RecordChecksum get_stored_checksum(std::string_view record) {
  if (record.size() < sizeof(RecordChecksum)) return 0;
  return read_big_endian<RecordChecksum>(record, record.size() - sizeof(RecordChecksum));
}

Result<std::string_view> verify_record(HashedKey key, std::string_view record) {
  if (!has_checksum(key.bytes)) return record;
  if (record.size() >= sizeof(RecordChecksum)) {
    const std::string_view value = record.substr(0, record.size() - sizeof(RecordChecksum));
    if (get_stored_checksum(record) == compute_checksum(key, value)) return value;
  }
  return make_error(ErrorCode::kCorruption, "record checksum mismatch: key={}", escape_name(key.bytes));
}

Status scan_verified_values(absl::FunctionRef<Status(ScanVisitor)> scan, ScanVisitor visitor) {
  Status status;
  SHOAL_TRY(scan([&](std::string_view key, std::string_view record) {
    const Result<std::string_view> value = verify_record(HashedKey(key), record);
    if (!value) status = value.error();
    return value && visitor(key, *value);
  }));
  return status;
}

std::shared_ptr<IndexReader> create_verifying_reader(std::shared_ptr<IndexReader> records) {
  return std::make_shared<VerifyingReader>(std::move(records));
}

}  // namespace shoal::storage
