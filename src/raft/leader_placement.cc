#include "raft/leader_placement.h"

namespace shoal::raft {
namespace {

constexpr std::uint32_t kSaturationPercent = 70;
// Equal cores differ by up to a sixth for a second or two, as their sibling hyperthreads start and stop. So
// the least gain must last six windows, and no gain suffices in fewer than two.
constexpr std::int64_t kMinGainPercent = 15;
constexpr std::int64_t kMaxCountedGainPercent = 40;
constexpr std::int64_t kMinGainSum = 80;

std::int64_t get_gain_percent(const wire::Load& follower, const wire::Load& leader) {
  if (follower.unit_work_ns() <= 0 || follower.busy_percent() >= leader.busy_percent()) return 0;
  return 100 * leader.unit_work_ns() / follower.unit_work_ns() - 100;
}

}  // namespace

bool is_saturated(const wire::Load& load) { return load.busy_percent() >= kSaturationPercent; }

MemberId LeaderPlacement::select_successor(const wire::Load& own_load,
                                           std::span<const MemberLoad> followers) {
  std::map<MemberId, std::int64_t> previous_sums = std::exchange(gain_sums_, {});
  if (!is_saturated(own_load)) return 0;
  MemberId successor_id = 0;
  std::int64_t successor_gain = 0;
  for (const auto& [id, load] : followers) {
    const std::int64_t gain = get_gain_percent(load, own_load);
    if (gain < kMinGainPercent) continue;
    gain_sums_[id] = previous_sums[id] + std::min(gain, kMaxCountedGainPercent);
    if (gain_sums_[id] >= kMinGainSum && gain > successor_gain) {
      successor_id = id;
      successor_gain = gain;
    }
  }
  if (successor_id != 0) gain_sums_.clear();
  return successor_id;
}

}  // namespace shoal::raft
