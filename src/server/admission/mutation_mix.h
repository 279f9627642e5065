// Decides whether streams must yield to a set's small mutations (client/data/write_pacer.h): they do while
// those outnumber their chunks. An occasional small mutation, or those of the streamed files, thus slows no
// stream.
#pragma once

#include <algorithm>

#include "base/common/units.h"

namespace shoal {

class MutationMix {
 public:
  void record_small_mutation(MonotonicTime now) {
    surplus_count_ = std::min(get_surplus_count(now) + 1, kMaxSurplusCount);
    last_small_mutation_time_ = now;
  }

  // Returns true if the writer should yield.
  bool record_chunk_write(MonotonicTime now) {
    surplus_count_ = std::max(get_surplus_count(now) - 1, 0);
    return surplus_count_ > kMaxSurplusCount / 2;
  }

 private:
  static constexpr int kMaxSurplusCount = 32;
  static constexpr Duration kIdleTimeout = 50ms;

  [[nodiscard]] int get_surplus_count(MonotonicTime now) const {
    return now - last_small_mutation_time_ < kIdleTimeout ? surplus_count_ : 0;
  }

  int surplus_count_ = 0;  // Recent small mutations, less one for each chunk.
  MonotonicTime last_small_mutation_time_;
};

}  // namespace shoal
