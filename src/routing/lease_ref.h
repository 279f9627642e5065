// Refers to the read lease that covers an answer. Use it only on the event loop of the lease's holder.
#pragma once

#include <memory>

#include "base/common/units.h"

namespace shoal {

struct ReadLease;

struct LeaseRef {
  // The answer stays current until this time, or until the recall hooks that start for its key after this
  // call have finished. Renewals raise the result. It is MonotonicTime::min() without a lease, and from the
  // start of a recall on.
  [[nodiscard]] MonotonicTime get_expiry_time() const;

  std::weak_ptr<ReadLease> lease;
};

}  // namespace shoal
