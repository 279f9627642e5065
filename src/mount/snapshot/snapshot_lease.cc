#include "mount/snapshot/snapshot_lease.h"

#include "protocol/lease_terms.h"

namespace shoal {
namespace {

// The kernel rounds a timeout up, and counts it from its receipt of the reply.
constexpr Duration kTerm = kLongWatchTerm - 400ms;
// The pages must not expire while a renewal moves on from a silent set.
constexpr Duration kRenewalPeriod = kTerm / 10;

}  // namespace

SnapshotLease::SnapshotLease(const SnapshotReader& reader, Callback on_renewal)
    : reader_(reader),
      loop_(reader.get_router().get_loop()),
      on_renewal_(std::move(on_renewal)),
      answering_slot_(get_slot(reader.get_root_id())),
      expiry_time_(loop_.now()),
      next_renewal_time_(loop_.now()),
      renewal_ended_(loop_) {}

Duration SnapshotLease::get_remaining_time() const {
  return std::max<Duration>(expiry_time_ - loop_.now(), 0s);
}

Task<Status> SnapshotLease::wait_until_valid() {
  const MonotonicTime start_time = loop_.now();
  if (get_remaining_time() < kTerm / 2) start_renewal();
  while (expiry_time_ <= start_time) {
    if (last_status_.code() == ErrorCode::kEvicted) co_return last_status_;
    if (loop_.now() - start_time >= reader_.get_router().get_request_timeout())
      co_return Error{ErrorCode::kTimeout, "no replica set has answered within request_timeout"};
    start_renewal();
    const bool has_ended = co_await renewal_ended_.wait_for(kRenewalPeriod);
    if (has_ended && expiry_time_ <= start_time) SHOAL_CO_TRY(last_status_);
  }
  co_return {};
}

void SnapshotLease::start_renewal() {
  if (loop_.now() < next_renewal_time_) return;
  next_renewal_time_ = loop_.now() + kRenewalPeriod;
  const Router& router = reader_.get_router();
  const std::uint64_t first_slot = renewing_set_ids_.contains(router.find_owner(answering_slot_))
                                       ? loop_.generate_random() % kSlotCount
                                       : answering_slot_;
  for (std::uint64_t index = 0; index < kSlotCount; ++index) {
    const auto slot = static_cast<Slot>((first_slot + index) % kSlotCount);
    const SetId set_id = router.find_owner(slot);
    if (renewing_set_ids_.insert(set_id).second) return renewals_.spawn(renew_at_slot(slot, set_id));
  }
}

Task<> SnapshotLease::renew_at_slot(Slot slot, SetId set_id) {
  const SetReply reply = co_await reader_.check_slot(slot);
  renewing_set_ids_.erase(set_id);
  if (reply.get_code() == ErrorCode::kTimeout) co_return;
  // A set refuses an evicted client before it checks that it still has the snapshot.
  last_status_ = reply.get_code() == ErrorCode::kStaleHandle ? Status() : reply.get_status();
  if (last_status_) {
    answering_slot_ = slot;
    expiry_time_ = std::max(expiry_time_, reply.send_time + kTerm);
    on_renewal_();
  }
  renewal_ended_.notify_all();
}

}  // namespace shoal
