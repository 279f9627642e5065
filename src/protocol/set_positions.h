// The greatest position of each set. Positions from before and after an uncertain election are kept apart.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <ranges>

#include "proto/namespace.pb.h"
#include "proto/set_positions.pb.h"

namespace shoal {

using SetPositionList = google::protobuf::RepeatedPtrField<pb::SetPosition>;

// SetIdentity.lost_after of an uncertain election.
constexpr std::uint64_t kNoKnownLoss = UINT64_MAX;

// True if the set waits only because of uncertain elections, of whose losses other sets would have evidence.
bool can_skip_recovery(const pb::SetIdentity& identity);

// True if the uncertain election of `log_end` has dropped the entry at `position`.
bool is_dropped(const pb::SetPosition& position, const pb::SetPosition& log_end);

class SetPositions {
 public:
  // Returns false if `position` is covered already.
  bool raise_position(const pb::SetPosition& position);
  // Removes the position that `position` covers.
  void remove_covered(const pb::SetPosition& position);
  void remove_if(absl::FunctionRef<bool(const pb::SetPosition&)> predicate);

  [[nodiscard]] bool covers(const pb::SetPosition& position) const;
  // For a map of log ends.
  [[nodiscard]] bool has_dropped(const pb::SetPosition& position) const;
  [[nodiscard]] auto get_all() const { return std::views::values(positions_); }
  void export_all(SetPositionList& output) const;
  void export_set(std::uint32_t set_id, SetPositionList& output) const;

 private:
  // By set id and election term.
  absl::btree_map<std::pair<std::uint32_t, std::uint64_t>, pb::SetPosition> positions_;
};

}  // namespace shoal
