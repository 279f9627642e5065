// The rule that admits a log entry by space: its cost must fit within the limits of its class, on the live
// member with the least space, after the charges that the members' reports do not show yet.
#pragma once

#include <utility>

#include "server/admission/space_cost.h"
#include "storage/storage_engine.h"

namespace shoal {

inline std::int64_t get_reserve_bytes(const StorageSpace& space) {
  return static_cast<std::int64_t>(space.available_bytes) - space.usable_bytes;
}

// By how much a cost exceeds each limit of its class. No field is negative.
struct SpaceShortage {
  [[nodiscard]] bool is_empty() const { return *this == SpaceShortage(); }
  bool operator==(const SpaceShortage&) const = default;

  std::int64_t data_bytes = 0;     // Live data is in the way.
  std::int64_t garbage_bytes = 0;  // Live data or garbage is in the way.
  std::int64_t growth_bytes = 0;
  std::int64_t record_bytes = 0;
  bool awaits_reports = false;      // The records do not fit beside those of recent entries.
  bool awaits_measurement = false;  // See SpaceBudget::GrowthMeasurement.
};

// True if `byte_count` of live data exceed the limit of a class that can be refused for its data.
bool exceeds_data_limit(SpaceClass space_class, std::int64_t byte_count, const StorageSpace& space);

class SpaceBudget {
 public:
  // Holds the data_bytes of a cost. Keep it until its entry is applied or refused.
  class Reservation {
   public:
    Reservation(Reservation&& other) noexcept
        : budget_(other.budget_), byte_count_(std::exchange(other.byte_count_, 0)) {}
    Reservation& operator=(Reservation&& other) noexcept {
      std::swap(budget_, other.budget_);
      std::swap(byte_count_, other.byte_count_);
      return *this;
    }
    ~Reservation() { budget_->reserved_bytes_ -= byte_count_; }
    [[nodiscard]] std::int64_t get_byte_count() const { return byte_count_; }

   private:
    friend class SpaceBudget;
    Reservation(SpaceBudget& budget, std::int64_t byte_count) : budget_(&budget), byte_count_(byte_count) {}

    SpaceBudget* budget_;
    std::int64_t byte_count_;
  };

  // True if `data_bytes` leave so much space that an entry's class and records need not be determined.
  bool has_ample_space(const StorageSpace& space, std::int64_t data_bytes);
  SpaceShortage find_shortage(const SpaceCost& cost, const StorageSpace& space, MonotonicTime now);
  // Does not check that `cost` fits.
  Reservation reserve_space(const SpaceCost& cost, MonotonicTime now);

 private:
  struct Charges {
    std::int64_t record_bytes = 0;
    std::int64_t growth_bytes = 0;
  };

  // A new leader cannot tell earlier growth from the dead bytes of earlier overwrites, which compactions
  // free. While stores to holes depend on the difference, they and all overwrites wait for those compactions.
  struct GrowthMeasurement {
    MonotonicTime start_time;
    MonotonicTime progress_time;
    MonotonicTime request_time;  // Of the last cost that depended on the result.
  };

  void advance_period(MonotonicTime now);
  void limit_growth(std::int64_t max_growth_bytes, MonotonicTime now);
  // Starts, extends or ends measurement_. Returns true if `cost` must wait for it.
  bool update_measurement(const SpaceCost& cost, const SpaceShortage& shortage, MonotonicTime now);

  std::int64_t reserved_bytes_ = 0;
  Charges current_charges_;  // Of the period that ends at period_end_time_.
  Charges previous_charges_;
  MonotonicTime period_end_time_;
  // An upper bound on the part of the reserve that growth has taken. A new leader assumes that all of the
  // used part is growth.
  std::int64_t growth_bytes_ = INT64_MAX / 2;
  std::int64_t assumed_growth_bytes_ = growth_bytes_;  // The part of it that no measurement has confirmed.
  std::optional<GrowthMeasurement> measurement_;
};

}  // namespace shoal
