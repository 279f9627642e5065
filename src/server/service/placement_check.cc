#include "server/service/placement_check.h"

#include <algorithm>

#include "state/namespace/blockers.h"
#include "state/namespace/slot_balance.h"

namespace shoal {
namespace {

// A file's first chunk stays with its inode and is often written later, so a set turns new inodes away well
// before it is full: once the volume's free share is this many times its own. All sets then fill up together.
constexpr double kMaxAvailableFractionRatio = 2;

}  // namespace

Status check_inode_placement(const LeaderContext& context, const pb::SetRequest& request) {
  if (!request.execute().steps().empty() && request.execute().steps(0).insert_entry().names_new_inode()) {
    // The reserve is available_bytes - usable_bytes.
    const StorageSpace space = context.log.get_space();
    if (-space.usable_bytes > static_cast<std::int64_t>(space.available_bytes)) return ErrorCode::kNoSpace;
  }
  const auto creates_inode = [](const pb::Step* step) {
    return step->has_create_entry() || step->has_create_inode();
  };
  if (!request.has_placement_alternative() || std::ranges::none_of(get_steps(request), creates_inode))
    return {};
  if (context.log.get_available_fraction() * kMaxAvailableFractionRatio <
      context.layout.get_available_fraction())
    return ErrorCode::kSetImbalance;
  return has_excess_growth(context.state, request.slot()) ? ErrorCode::kSlotImbalance : Status();
}

}  // namespace shoal
