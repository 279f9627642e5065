#include "fuse/file_creations.h"

#include <vector>

namespace shoal {

void FileCreations::add(NodeId node_id, FileCreation creation) {
  creation.added_at = loop_.now();
  creations_.emplace(node_id, std::make_shared<FileCreation>(std::move(creation)));
}

std::shared_ptr<FileCreation> FileCreations::find(NodeId node_id) const {
  const auto position = creations_.find(node_id);
  return position == creations_.end() ? nullptr : position->second;
}

void FileCreations::set_result(FileCreation& creation, Result<Attributes> result) {
  creation.result = std::move(result);
  finished_.notify_all();
}

Task<> FileCreations::wait_for_results(NodeId parent, std::optional<std::string_view> name) {
  std::vector<std::shared_ptr<FileCreation>> awaited;
  for (const auto& [node_id, creation] : creations_) {
    if (creation->location.parent == parent && (!name || creation->location.name == *name))
      awaited.push_back(creation);
  }
  for (const std::shared_ptr<FileCreation>& creation : awaited) {
    const MonotonicTime start_deadline = creation->added_at + kStartTimeout;
    while (!creation->is_started && loop_.now() < start_deadline)
      co_await finished_.wait_for(start_deadline - loop_.now());
    while (creation->is_started && !creation->result) co_await finished_.wait();
  }
}

}  // namespace shoal
