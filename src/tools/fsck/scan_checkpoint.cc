#include "tools/fsck/scan_checkpoint.h"

#include "base/common/big_endian.h"
#include "base/common/hash.h"

namespace shoal::fsck {
namespace {

constexpr Duration kMinSaveInterval = 1s;
// A scan runs for this many times as long as it has paused for the last save and the pages before it.
constexpr int kSaveIntervalFactor = 10;
// A larger state would not fit in a log entry.
constexpr std::size_t kMaxStateBytes = kMaxMessageSize - 2 * kMiB;

std::uint64_t compute_fingerprint(const SetDescriptions& descriptions, const std::set<InodeId>& ignored_ids) {
  std::string input;
  for (const auto& [set_id, description] : descriptions) {
    append_big_endian(input, set_id);
    for (const pb::SlotAssignment& assignment : description.identity().assignments())
      assignment.AppendToString(&input);
  }
  for (const InodeId directory_id : ignored_ids) append_big_endian(input, directory_id);
  return hash_bytes(input);
}

}  // namespace

ScanCheckpoint::ScanCheckpoint(const RepairRequest& request)
    : request_(&request),
      may_be_saved_(!request.scan_state.empty()),
      next_save_time_(request.transport.get_loop().now() + kMinSaveInterval) {
  if (!state_.ParseFromString(request.scan_state)) state_.Clear();
}

void ScanCheckpoint::validate_state(const SetDescriptions& descriptions,
                                    const std::set<InodeId>& ignored_ids) {
  const std::uint64_t fingerprint = compute_fingerprint(descriptions, ignored_ids);
  if (state_.fingerprint() != fingerprint) state_.Clear();
  state_.set_fingerprint(fingerprint);
}

Task<Status> ScanCheckpoint::scan_volume(Router& router, std::uint32_t page_size, PageHandler handle_page,
                                         std::span<const Table> tables,
                                         std::function<bool(pb::ScanState&)> export_state) {
  EventLoop& loop = router.get_loop();
  const auto count_page = [&](SetId set_id, const RecordPage& page) {
    state_.set_record_count(state_.record_count() + page.size());
    return handle_page(set_id, page);
  };
  ScanCursors next_keys(state_.next_keys().begin(), state_.next_keys().end());
  while (true) {
    state_.clear_next_keys();
    const MonotonicTime pause_time = std::max(loop.now(), next_save_time_);
    SHOAL_CO_ASSIGN(const bool is_finished, co_await continue_scan(router, page_size, count_page, tables,
                                                                   next_keys, next_save_time_));
    if (is_finished) co_return {};
    state_.mutable_next_keys()->insert(next_keys.begin(), next_keys.end());
    if (export_state(state_)) co_await save_state();
    next_save_time_ =
        loop.now() + std::max(kMinSaveInterval, kSaveIntervalFactor * (loop.now() - pause_time));
  }
}

// After a failure, the next leader continues from an earlier state.
Task<> ScanCheckpoint::save_state() {
  if (state_.ByteSizeLong() > kMaxStateBytes) co_return;
  may_be_saved_ = true;
  static_cast<void>(co_await request_->save_scan_state(state_.SerializeAsString()));
}

Task<Status> ScanCheckpoint::discard_state() {
  state_.Clear();
  if (may_be_saved_) SHOAL_CO_TRY(co_await request_->save_scan_state({}));
  may_be_saved_ = false;
  co_return {};
}

}  // namespace shoal::fsck
