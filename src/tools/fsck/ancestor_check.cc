#include "tools/fsck/ancestor_check.h"

#include <algorithm>
#include "protocol/inode_number.h"

namespace shoal::fsck {

Task<Status> AncestorCheck::check_ancestors(InodeId directory_id) {
  SHOAL_CO_ASSIGN(const ChangeTimes cycle, co_await find_cycle(directory_id));
  if (cycle.empty()) co_return {};
  // Concurrent renames can make one walk see a cycle that never existed, but not two walks the same one.
  const InodeId first_id = cycle.begin()->first;
  SHOAL_CO_ASSIGN(const ChangeTimes repeated_cycle, co_await find_cycle(first_id));
  if (repeated_cycle != cycle || !report_.cyclic_directory_ids.insert(first_id).second) co_return {};
  checked_ids_.insert(first_id);
  report_.add_fault(
      {FaultKind::kUnreachableDirectory, fmt::format("directory {} is its own ancestor: cycle_length={}",
                                                     encode_inode_number(first_id), cycle.size())});
  co_return {};
}

Task<Result<AncestorCheck::ChangeTimes>> AncestorCheck::find_cycle(InodeId directory_id) {
  std::vector<InodeId> path;
  ChangeTimes change_times;
  while (directory_id != kRootInodeId && !checked_ids_.contains(directory_id)) {
    if (change_times.contains(directory_id)) {
      for (auto id = path.begin(); *id != directory_id; ++id) change_times.erase(*id);
      co_return change_times;
    }
    pb::SetRequest request;
    request.set_get_attributes(directory_id);
    const SetReply reply = co_await router_.call_slot(get_slot(directory_id), std::move(request));
    if (reply.get_code() == ErrorCode::kNotFound || reply.get_code() == ErrorCode::kStaleHandle) break;
    SHOAL_CO_TRY(reply.get_status());
    const pb::Attributes& attributes = reply.response.outcome().attributes();
    if (!attributes.has_directory()) break;
    path.push_back(directory_id);
    change_times[directory_id] = attributes.change_time();
    directory_id = attributes.directory().parent_id();
  }
  if (checked_ids_.size() > max_cache_size_) checked_ids_.clear();
  checked_ids_.insert(path.begin(), path.end());
  co_return ChangeTimes();
}

}  // namespace shoal::fsck
