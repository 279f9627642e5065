#include "simulation/lookahead.h"

#include <algorithm>

namespace shoal::simulation {
namespace {

using enum OperationType;

bool has_unknown_offset(const Operation& mutation) {
  return mutation.type == kAppend && mutation.is_indeterminate();
}

}  // namespace

void Lookahead::MutationSet::add_mutation(const std::deque<Operation>& operations, std::size_t index) {
  members.push_back(&operations[index]);
  min_called_count = index + 1;
}

bool Lookahead::MutationSet::has_pending(std::size_t called_count,
                                         std::span<const Operation* const> unfinished) const {
  return called_count < min_called_count ||
         std::ranges::find_first_of(unfinished, members) != unfinished.end();
}

Lookahead::Lookahead(const std::deque<Operation>& operations) : inode_id_(operations.front().inode_id) {
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const Operation& observer = operations[index];
    if (observer.code != ErrorCode::kOk || observer.is_indeterminate()) continue;
    if (observer.type == kGetAttributes)
      add_requirement(operations, {.offset = observer.attributes.size, .observer_index = index});
    if (observer.type != kRead) continue;
    const std::string& content = observer.content;
    if (content.size() < observer.length)
      add_requirement(operations, {.offset = observer.offset + content.size(), .observer_index = index});
    for (std::size_t position = 0; position < content.size(); ++position)
      add_requirement(
          operations,
          {.offset = observer.offset + position, .byte = content[position], .observer_index = index});
  }
}

void Lookahead::add_requirement(const std::deque<Operation>& operations, Requirement requirement) {
  const std::uint64_t return_order = operations[requirement.observer_index].return_order;
  for (std::size_t index = 0; index < operations.size() && operations[index].call_order < return_order;
       ++index) {
    const Operation& operation = operations[index];
    if (operation.type == kTruncate && operation.offset <= requirement.offset)
      requirement.truncations.add_mutation(operations, index);
    if (!requirement.can_be_met_by(operation)) continue;
    (has_unknown_offset(operation) ? requirement.appends : requirement.mutations)
        .add_mutation(operations, index);
  }
  requirements_.push_back(std::move(requirement));
}

bool Lookahead::Requirement::is_met_by(const ReferenceInode& inode) const {
  if (!byte) return inode.size <= offset;
  // A byte beyond the size may still be discarded.
  return inode.content.read(offset, 1).front() == *byte || (*byte == '\0' && offset >= inode.size);
}

bool Lookahead::Requirement::can_be_met_by(const Operation& mutation) const {
  if (mutation.type == kTruncate) return byte.value_or('\0') == '\0' && mutation.offset <= offset;
  if (!byte || !mutation.is_mutation()) return false;
  if (has_unknown_offset(mutation)) return mutation.content.find(*byte) != std::string::npos;
  return offset - mutation.offset < mutation.content.size() &&
         mutation.content[offset - mutation.offset] == *byte;
}

bool Lookahead::Requirement::conflicts_with(const Requirement& other, const Operation& mutation) const {
  // In a later chunk, a fence can split a write into several steps.
  if (other.observer_index != observer_index || std::max(offset, other.offset) >= kChunkSize) return false;
  return other.byte.value_or('\0') != '\0' && other.offset - mutation.offset < mutation.content.size() &&
         !other.can_be_met_by(mutation);
}

bool Lookahead::is_dead_end(const ReferenceFileSystem& file_system, std::size_t called_count,
                            std::span<const Operation* const> unfinished) const {
  const ReferenceInode* inode = file_system.find_inode(inode_id_);
  if (inode == nullptr) return false;
  const auto can_append = [&](const Requirement& requirement) {
    return requirement.appends.has_pending(called_count, unfinished) &&
           (inode->size <= requirement.offset ||
            requirement.truncations.has_pending(called_count, unfinished));
  };
  const auto has_permanent_conflict = [&](const Requirement& requirement, const Operation& mutation) {
    return std::ranges::any_of(requirements_, [&](const Requirement& other) {
      return requirement.conflicts_with(other, mutation) &&
             !other.mutations.has_pending(called_count, unfinished) && !can_append(other);
    });
  };
  return std::ranges::any_of(requirements_, [&](const Requirement& requirement) {
    if (called_count < requirement.mutations.min_called_count || called_count > requirement.observer_index ||
        requirement.is_met_by(*inode) || can_append(requirement))
      return false;
    return std::ranges::all_of(requirement.mutations.members, [&](const Operation* mutation) {
      return std::ranges::count(unfinished, mutation) == 0 || has_permanent_conflict(requirement, *mutation);
    });
  });
}

}  // namespace shoal::simulation
