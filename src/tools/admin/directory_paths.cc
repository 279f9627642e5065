#include "tools/admin/directory_paths.h"

#include "base/runtime/async.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// Each holds one page of entries.
constexpr std::size_t kMaxConcurrentScanCount = 32;

}  // namespace

Task<std::map<InodeId, std::string>> DirectoryPathFinder::find_paths(std::vector<InodeId> directory_ids,
                                                                     std::set<SetId> unavailable_set_ids) {
  unavailable_set_ids_ = std::move(unavailable_set_ids);
  const std::map<InodeId, Directory> previous = std::exchange(directories_, {});
  std::vector<Task<Status>> tasks;
  tasks.reserve(directory_ids.size());
  for (const InodeId directory_id : directory_ids) tasks.push_back(load_ancestors(directory_id));
  co_await await_all(router_.get_loop(), std::exchange(tasks, {}));

  for (const auto& [directory_id, directory] : previous) {
    if (!directory.name.empty() && directories_.contains(directory_id))
      tasks.push_back(verify_name(directory_id, directory.name));
  }
  co_await await_all(router_.get_loop(), std::move(tasks));
  co_await search_names();

  std::map<InodeId, std::string> paths;
  for (const InodeId directory_id : directory_ids) {
    if (std::optional<std::string> path = join_names(directory_id)) paths[directory_id] = *std::move(path);
  }
  co_return paths;
}

Task<SetReply> DirectoryPathFinder::call_slot(Slot slot, pb::SetRequest request) {
  if (unavailable_set_ids_.contains(router_.find_owner(slot)))
    return make_ready_task(make_reply(ErrorCode::kUnavailable));
  return router_.call_slot(slot, std::move(request));
}

Task<Status> DirectoryPathFinder::load_ancestors(InodeId directory_id) {
  while (directories_.try_emplace(directory_id).second) {
    pb::SetRequest request;
    request.set_get_permissions(directory_id);
    const SetReply reply = co_await call_slot(get_slot(directory_id), std::move(request));
    SHOAL_CO_TRY(reply.get_status());
    const pb::DirectoryState& state = reply.response.outcome().attributes().directory();
    directories_[directory_id] = {.parent_id = state.parent_id(),
                                  .is_wide = state.spread() == pb::SPREAD_WIDE};
    directory_id = state.parent_id();
  }
  co_return {};
}

Task<Status> DirectoryPathFinder::verify_name(InodeId directory_id, std::string name) {
  Directory& directory = directories_.at(directory_id);
  if (directory.parent_id == 0) co_return {};
  pb::SetRequest request;
  request.mutable_lookup()->set_directory_id(directory.parent_id);
  request.mutable_lookup()->set_name(name);
  request.mutable_lookup()->set_wide(directories_.at(directory.parent_id).is_wide);
  const SetReply reply = co_await call_slot(get_entry_slot(request.lookup()), request);
  if (reply.response.outcome().entry().inode_id() == directory_id) directory.name = std::move(name);
  co_return reply.get_status();
}

Task<> DirectoryPathFinder::search_names() {
  std::map<InodeId, std::set<InodeId>> unnamed_children;
  for (const auto& [directory_id, directory] : directories_) {
    if (directory_id != kRootInodeId && directory.parent_id != 0 && directory.name.empty())
      unnamed_children[directory.parent_id].insert(directory_id);
  }
  const MonotonicTime deadline = router_.get_loop().now() + router_.get_request_timeout();
  std::vector<Task<Status>> scans;
  for (auto& [parent_id, child_ids] : unnamed_children) {
    const std::vector<SetId> set_ids = directories_.at(parent_id).is_wide
                                           ? router_.get_layout().list_current_sets()
                                           : std::vector{router_.find_owner(get_slot(parent_id))};
    for (const SetId set_id : set_ids) {
      if (!unavailable_set_ids_.contains(set_id))
        scans.push_back(scan_entries(set_id, parent_id, child_ids, deadline));
    }
  }
  co_await await_all(router_.get_loop(), std::move(scans), kMaxConcurrentScanCount);
}

Task<Status> DirectoryPathFinder::scan_entries(SetId set_id, InodeId parent_id, std::set<InodeId>& child_ids,
                                               MonotonicTime deadline) {
  pb::SetRequest request;
  pb::ScanRecords& scan = *request.mutable_scan_records();
  scan.set_begin(
      make_key(directories_.at(parent_id).is_wide ? Table::kWideEntry : Table::kNarrowEntry, parent_id));
  scan.set_end(get_prefix_end(scan.begin()));
  scan.set_limit(kEntryPageSize);
  while (!child_ids.empty() && !scan.begin().empty() && router_.get_loop().now() < deadline) {
    const SetReply reply = co_await router_.call_set(set_id, request);
    SHOAL_CO_TRY(reply.get_status());
    for (const pb::Record& record : reply.response.records()) {
      const InodeId inode_id = parse_record<pb::Entry>(record.value()).inode_id();
      if (child_ids.erase(inode_id) != 0) directories_.at(inode_id).name = parse_entry_key(record.key()).name;
    }
    scan.set_begin(reply.response.next_key());
  }
  co_return {};
}

std::optional<std::string> DirectoryPathFinder::join_names(InodeId directory_id) const {
  std::string path;
  // Parent ids that were read during renames can form a cycle.
  for (std::size_t depth = 0; directory_id != kRootInodeId; ++depth) {
    const Directory& directory = directories_.at(directory_id);
    if (directory.name.empty() || depth == directories_.size()) return std::nullopt;
    path.insert(0, "/" + directory.name);
    directory_id = directory.parent_id;
  }
  return path.empty() ? "/" : path;
}

}  // namespace shoal
