#include "simulation/lookahead.h"

#include <algorithm>

namespace shoal::simulation {

using enum OperationType;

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
    if (!requirement.can_be_met_by(operations[index])) continue;
    requirement.mutations.push_back(&operations[index]);
    requirement.min_called_count = index + 1;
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
  if (mutation.type == kAppend && mutation.is_indeterminate())
    return mutation.content.find(*byte) != std::string::npos;
  return offset - mutation.offset < mutation.content.size() &&
         mutation.content[offset - mutation.offset] == *byte;
}

bool Lookahead::is_dead_end(const ReferenceFileSystem& file_system, std::size_t called_count,
                            std::span<const Operation* const> unfinished) const {
  const ReferenceInode* inode = file_system.find_inode(inode_id_);
  return inode != nullptr && std::ranges::any_of(requirements_, [&](const Requirement& requirement) {
           return requirement.min_called_count <= called_count &&
                  called_count <= requirement.observer_index && !requirement.is_met_by(*inode) &&
                  std::ranges::find_first_of(unfinished, requirement.mutations) == unfinished.end();
         });
}

}  // namespace shoal::simulation
