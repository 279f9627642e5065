// Recognizes states of one file's history from which a later read or stat can no longer be explained. Without
// it, the search learns of a wrong choice only at that observation, after it has tried every later choice.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "simulation/reference_file_system.h"

namespace shoal::simulation {

class Lookahead {
 public:
  // `operations` outlives this.
  explicit Lookahead(const std::deque<Operation>& operations);

  // The first `called_count` operations have taken all their steps, except those in `unfinished`.
  [[nodiscard]] bool is_dead_end(const ReferenceFileSystem& file_system, std::size_t called_count,
                                 std::span<const Operation* const> unfinished) const;

 private:
  struct MutationSet {
    void add_mutation(const std::deque<Operation>& operations, std::size_t index);
    // True if one of `members` can still take a step.
    [[nodiscard]] bool has_pending(std::size_t called_count,
                                   std::span<const Operation* const> unfinished) const;

    std::vector<const Operation*> members;
    std::size_t min_called_count = 0;  // From which on all `members` have been called.
  };

  // What one operation observed, and the mutations that can make it true in time.
  struct Requirement {
    [[nodiscard]] bool is_met_by(const ReferenceInode& inode) const;
    [[nodiscard]] bool can_be_met_by(const Operation& mutation) const;
    // True if `mutation`, in the step that meets this, replaces a nonzero byte that `other` observed in the
    // same step as this.
    [[nodiscard]] bool conflicts_with(const Requirement& other, const Operation& mutation) const;

    std::uint64_t offset = 0;
    std::optional<char> byte;  // Without it, the size is at most `offset`.
    std::size_t observer_index = 0;
    MutationSet mutations;    // Those with a known offset.
    MutationSet appends;      // Indeterminate ones that contain `byte`. They need a size of at most `offset`.
    MutationSet truncations;  // To a size of at most `offset`. Nothing else reduces the size.
  };

  void add_requirement(const std::deque<Operation>& operations, Requirement requirement);

  InodeId inode_id_;
  std::vector<Requirement> requirements_;
};

}  // namespace shoal::simulation
