#include "server/admission/space_budget.h"

#include <algorithm>

#include "protocol/stripes.h"
#include "routing/call_age.h"
#include "server/admission/space_wait_queue.h"

namespace shoal {
namespace {

// Records reach the disk with a flush of the index, so the members report them after one or two periods.
constexpr Duration kChargePeriod = 1s;
// A flush and the merges of the newest tables each copy a record.
constexpr std::int64_t kFreeBytesPerRecordByte = 4;
// With less usable space, a set is full.
constexpr std::int64_t kMinUsableBytes = 2 * kChunkSize;
// A measurement confirms the assumed growth once that has not decreased for this long.
constexpr Duration kMeasurementStallTimeout = 10s;

// In sixteenths of the reserve. See journal/space-admission.md.
struct ClassLimits {
  int data_share = 0;     // usable_bytes may fall this far below 0.
  int garbage_share = 0;  // So may writable_bytes, which is 0 when 3/4 of the reserve is free.
  int growth_share = 0;   // The growth of all classes may sum to this.
  // Records fit while writable_bytes exceeds -record_share, or free_bytes exceeds min_free_share. Only the
  // second holds if a member lacks the space to compact its whole index.
  int record_share = 6;
  int min_free_share = 12;
};

constexpr ClassLimits get_limits(SpaceClass space_class) {
  switch (space_class) {
    case SpaceClass::kNewData:
      return {};
    case SpaceClass::kRewrite:
      return {.growth_share = 2};
    // Its data_share exceeds every growth_share, so that growth cannot take the part for overwrites.
    case SpaceClass::kWriteback:
      return {
          .data_share = 4, .garbage_share = 2, .growth_share = 1, .record_share = 16, .min_free_share = 8};
    // Its garbage_share exceeds that of a writeback, whose space it returns.
    case SpaceClass::kChunkCopy:
      return {.data_share = 16, .garbage_share = 4, .record_share = 16, .min_free_share = 8};
    default:
      return {.record_share = 16, .min_free_share = 8};
  }
}

std::int64_t get_excess(std::int64_t byte_count, std::int64_t limit) {
  return std::max<std::int64_t>(byte_count - limit, 0);
}

}  // namespace

bool exceeds_data_limit(SpaceClass space_class, std::int64_t byte_count, const StorageSpace& space) {
  return (space_class == SpaceClass::kNewData || space_class == SpaceClass::kWriteback) &&
         byte_count > space.usable_bytes + get_reserve_bytes(space) / 16 * get_limits(space_class).data_share;
}

bool SpaceBudget::has_ample_space(const StorageSpace& space, std::int64_t data_bytes) {
  if (std::min(space.usable_bytes, space.writable_bytes) <
      reserved_bytes_ + data_bytes + get_reserve_bytes(space))
    return false;
  growth_bytes_ = 0;
  assumed_growth_bytes_ = 0;
  return true;
}

SpaceShortage SpaceBudget::find_shortage(const SpaceCost& cost, const StorageSpace& space,
                                         MonotonicTime now) {
  advance_period(now);
  const std::int64_t usable_bytes = space.usable_bytes - reserved_bytes_;
  limit_growth(get_excess(current_charges_.growth_bytes + previous_charges_.growth_bytes, usable_bytes), now);
  SpaceShortage shortage;
  if (cost.space_class == SpaceClass::kCompletion) return shortage;

  const ClassLimits limits = get_limits(cost.space_class);
  const auto to_bytes = [&](int share) { return get_reserve_bytes(space) / 16 * share; };
  if (cost.data_bytes > 0) {
    shortage.data_bytes = get_excess(cost.data_bytes, usable_bytes + to_bytes(limits.data_share));
    shortage.garbage_bytes =
        get_excess(reserved_bytes_ + cost.data_bytes, space.writable_bytes + to_bytes(limits.garbage_share));
  }

  const std::int64_t growth_limit = std::max<std::int64_t>(usable_bytes, 0) - growth_bytes_;
  if (cost.growth_bytes > 0) {
    shortage.growth_bytes = get_excess(cost.growth_bytes, growth_limit + to_bytes(limits.growth_share));
  } else if (cost.hole_bytes && space.usable_bytes < kMinUsableBytes) {
    constexpr ClassLimits kWritebackLimits = get_limits(SpaceClass::kWriteback);
    const std::int64_t hole_limit =
        std::max<std::int64_t>(growth_limit + to_bytes(kWritebackLimits.growth_share), 0);
    // Writebacks alone, whose space returns, cannot have taken one share more than theirs.
    shortage.growth_bytes =
        std::max(std::min(get_excess(*cost.hole_bytes, hole_limit), kMinUsableBytes - space.usable_bytes),
                 get_excess(-space.usable_bytes, to_bytes(kWritebackLimits.data_share + 1)));
  }

  const std::int64_t record_limit =
      std::max(space.writable_bytes + to_bytes(limits.record_share),
               static_cast<std::int64_t>(space.free_bytes) - to_bytes(limits.min_free_share));
  const std::int64_t unreported_bytes = current_charges_.record_bytes + previous_charges_.record_bytes;
  shortage.record_bytes = get_excess(cost.record_bytes * kFreeBytesPerRecordByte, record_limit);
  shortage.awaits_reports = (unreported_bytes + cost.record_bytes) * kFreeBytesPerRecordByte > record_limit;
  if (cost.space_class == SpaceClass::kWriteback || cost.hole_bytes > 0)
    shortage.awaits_measurement = update_measurement(cost, shortage, now);
  return shortage;
}

void SpaceBudget::limit_growth(std::int64_t max_growth_bytes, MonotonicTime now) {
  const std::int64_t freed_bytes = get_excess(growth_bytes_, max_growth_bytes);
  growth_bytes_ -= freed_bytes;
  assumed_growth_bytes_ = get_excess(assumed_growth_bytes_, freed_bytes);
  if (measurement_ && freed_bytes > 0) measurement_->progress_time = now;
}

bool SpaceBudget::update_measurement(const SpaceCost& cost, const SpaceShortage& shortage,
                                     MonotonicTime now) {
  if (measurement_ && now - measurement_->request_time > SpaceWaitQueue::kRenewalTimeout)
    measurement_.reset();
  if (shortage.growth_bytes == 0 || shortage.growth_bytes > assumed_growth_bytes_)
    return measurement_ && cost.space_class == SpaceClass::kWriteback && cost.growth_bytes == 0;

  if (!measurement_) measurement_ = {now, now, now};
  measurement_->request_time = now;
  // Garbage delays the compactions.
  if (shortage.garbage_bytes > shortage.data_bytes) measurement_->progress_time = now;
  if (now - measurement_->progress_time < kMeasurementStallTimeout &&
      now - measurement_->start_time < kSpaceWaitTimeout)
    return true;
  assumed_growth_bytes_ = 0;
  measurement_.reset();
  return false;
}

SpaceBudget::Reservation SpaceBudget::reserve_space(const SpaceCost& cost, MonotonicTime now) {
  advance_period(now);
  current_charges_.record_bytes += cost.record_bytes;
  current_charges_.growth_bytes += cost.growth_bytes;
  growth_bytes_ += cost.growth_bytes;
  reserved_bytes_ += cost.data_bytes;
  return {*this, cost.data_bytes};
}

void SpaceBudget::advance_period(MonotonicTime now) {
  if (now < period_end_time_) return;
  previous_charges_ = now < period_end_time_ + kChargePeriod ? current_charges_ : Charges();
  current_charges_ = {};
  period_end_time_ = now + kChargePeriod;
}

}  // namespace shoal
