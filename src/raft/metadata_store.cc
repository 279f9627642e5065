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
  durable_sequence_ = metadata_.sequence();
  return {};
}

void MetadataStore::save() {
  SHOAL_CHECK(metadata_.term() >= durable_term_, "the term never decreases: term={} durable_term={}",
              metadata_.term(), durable_term_);
  metadata_.set_format_version(kFormatVersion);
  if (metadata_.SerializeAsString() == last_record_) return;
  metadata_.set_sequence(metadata_.sequence() + 1);
  last_record_ = metadata_.SerializeAsString();
  tasks_.spawn(run_save());
}

Task<> MetadataStore::run_save() {
  const std::uint64_t sequence = metadata_.sequence();
  const Term term = metadata_.term();
  // The engine reports a failure as fatal, so the waiters are never resumed.
  if (!co_await engine_.save_metadata(last_record_)) co_return;
  durable_sequence_ = std::max(durable_sequence_, sequence);
  durable_term_ = std::max(durable_term_, term);
  saved_.notify_all();
}

Task<> MetadataStore::wait_until_saved() {
  const std::uint64_t sequence = metadata_.sequence();
  while (durable_sequence_ < sequence) co_await saved_.wait();
}

}  // namespace shoal::raft
