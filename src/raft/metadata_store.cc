#include "raft/metadata_store.h"

namespace shoal::raft {
namespace {

// Version 2 only adds fields.
constexpr std::uint32_t kMinFormatVersion = 1;
constexpr std::uint32_t kFormatVersion = 2;

}  // namespace

Status MetadataStore::load() {
  const std::string& record = engine_.get_metadata();
  if (record.empty()) {
    metadata_.set_member_id(loop_.generate_random() | 1U);
    metadata_.set_disk_identity(engine_.get_recovery_report().disk_identity);
  } else if (!metadata_.ParseFromString(record) || metadata_.format_version() < kMinFormatVersion ||
             metadata_.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "unsupported Raft metadata: format_version={} max_format_version={}",
                      metadata_.format_version(), kFormatVersion);
  }
  durable_term_ = metadata_.term();
  return {};
}

void MetadataStore::save() {
  metadata_.set_format_version(kFormatVersion);
  std::string record = metadata_.SerializeAsString();
  if (record == last_record_) return;
  last_record_ = std::move(record);
  tasks_.spawn(run_save());
}

Task<> MetadataStore::run_save() {
  const std::uint64_t save_number = ++started_save_count_;
  const Term term = metadata_.term();
  // The engine reports a failure as fatal, so the waiters are never resumed.
  if (!co_await engine_.save_metadata(last_record_)) co_return;
  finished_save_count_ = std::max(finished_save_count_, save_number);
  durable_term_ = std::max(durable_term_, term);
  saved_.notify_all();
}

Task<> MetadataStore::wait_until_saved() {
  const std::uint64_t save_number = started_save_count_;
  while (finished_save_count_ < save_number) co_await saved_.wait();
}

}  // namespace shoal::raft
