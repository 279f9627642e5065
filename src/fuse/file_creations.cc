#include "fuse/file_creations.h"

#include <vector>

namespace shoal {

bool FileCreations::detect_concurrent_creators(NodeId parent, pid_t thread_id,
                                               absl::FunctionRef<bool(NodeId)> is_open) {
  DirectoryHistory* history = directory_histories_.find(parent);
  if (history == nullptr) return false;
  if (!history->has_concurrent_creators && history->last_thread_id != thread_id)
    history->has_concurrent_creators =
        creations_.contains(history->last_node_id) || is_open(history->last_node_id);
  return history->has_concurrent_creators;
}

void FileCreations::add(NodeId node_id, FileCreation creation) {
  DirectoryHistory& history = directory_histories_[creation.location.parent];
  history.last_thread_id = creation.thread_id;
  history.last_node_id = node_id;
  creation.added_at = loop_.now();
  auto stored = std::make_shared<FileCreation>(std::move(creation));
  index_.emplace(stored->location.parent, stored->location.name, node_id);
  creations_.emplace(node_id, std::move(stored));
}

void FileCreations::remove(NodeId node_id) {
  const auto position = creations_.find(node_id);
  if (position == creations_.end()) return;
  const NodeLocation& location = position->second->location;
  index_.erase(IndexKey(location.parent, location.name, node_id));
  creations_.erase(position);
}

std::shared_ptr<FileCreation> FileCreations::find(NodeId node_id) const {
  const auto position = creations_.find(node_id);
  return position == creations_.end() ? nullptr : position->second;
}

void FileCreations::set_result(FileCreation& creation, Result<Attributes> result) {
  creation.result = std::move(result);
  record_open(creation);
}

void FileCreations::record_open(FileCreation& creation) {
  creation.expects_open = false;
  finished_.notify_all();
}

std::vector<std::shared_ptr<FileCreation>> FileCreations::list_overdue_creations() const {
  std::vector<std::shared_ptr<FileCreation>> overdue;
  for (const auto& [node_id, creation] : creations_) {
    if (!creation->is_started && loop_.now() - creation->added_at >= kStartTimeout)
      overdue.push_back(creation);
  }
  return overdue;
}

void FileCreations::begin_retraction(const NodeLocation& location) {
  Retraction& retraction = retractions_[location];
  ++retraction.task_count;
  retraction.is_cancelled = false;
}

void FileCreations::end_retraction(const NodeLocation& location) {
  if (--retractions_.at(location).task_count == 0) retractions_.erase(location);
}

void FileCreations::cancel_retraction(const NodeLocation& location) {
  if (Retraction* retraction = find_retraction(location)) retraction->is_cancelled = true;
}

FileCreations::Retraction* FileCreations::find_retraction(const NodeLocation& location) {
  const auto position = retractions_.find(location);
  return position == retractions_.end() ? nullptr : &position->second;
}

Task<> FileCreations::wait_for_results(NodeId parent, std::optional<std::string_view> name) {
  std::vector<std::shared_ptr<FileCreation>> awaited;
  for (auto key = index_.lower_bound(IndexKey(parent, name.value_or(""), 0)); key != index_.end(); ++key) {
    const auto& [key_parent, key_name, node_id] = *key;
    if (key_parent != parent || (name && key_name != *name)) break;
    awaited.push_back(creations_.at(node_id));
  }
  for (const std::shared_ptr<FileCreation>& creation : awaited) {
    const MonotonicTime start_deadline = creation->added_at + kStartTimeout;
    while (creation->expects_open && loop_.now() < start_deadline)
      co_await finished_.wait_for(start_deadline - loop_.now());
    while (creation->is_started && !creation->result) co_await finished_.wait();
  }
}

}  // namespace shoal
