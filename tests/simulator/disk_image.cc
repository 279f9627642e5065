#include "simulator/disk_image.h"

#include <algorithm>

namespace shoal::simulator {
namespace {

void apply_changes(DiskImage::Entries& entries, const DiskImage::Entries& changes) {
  for (const auto& [path, node] : changes) {
    if (node) {
      entries[path] = node;
    } else {
      entries.erase(path);
    }
  }
}

}  // namespace

DiskImage DiskImage::clone() const {
  std::map<const Node*, std::shared_ptr<Node>> clones;
  const auto clone_entries = [&clones](Entries entries) {
    for (auto& [path, node] : entries) {
      std::shared_ptr<Node>& node_clone = clones[node.get()];
      if (node && !node_clone) node_clone = std::make_shared<Node>(*node);
      node = node_clone;
    }
    return entries;
  };
  DiskImage image;
  image.entries_ = clone_entries(entries_);
  image.durable_entries_ = clone_entries(durable_entries_);
  for (const Entries& changes : unsynced_changes_) image.unsynced_changes_.push_back(clone_entries(changes));
  for (const auto& [name, index] : indexes_) image.indexes_[name] = std::make_shared<SimulatedIndex>(*index);
  return image;
}

void DiskImage::renew_identities(Random& random) {
  for (auto& [path, node] : entries_) node->identity = random.generate();
}

std::string DiskImage::normalize_path(std::string_view path) {
  if (path.starts_with("./")) path.remove_prefix(2);
  if (path.ends_with('/')) path.remove_suffix(1);
  return std::string(path == "." ? "" : path);
}

std::string DiskImage::get_parent_path(const std::string& path) {
  const std::size_t separator = path.rfind('/');
  return separator == std::string::npos ? "" : path.substr(0, separator);
}

std::shared_ptr<DiskImage::Node> DiskImage::find_node(const std::string& path) const {
  const auto found = entries_.find(path);
  return found == entries_.end() ? nullptr : found->second;
}

bool DiskImage::has_directory(const std::string& path) const {
  const std::shared_ptr<Node> node = find_node(path);
  return path.empty() || (node && node->is_directory);
}

void DiskImage::change_entries(Entries changes) {
  apply_changes(entries_, changes);
  unsynced_changes_.push_back(std::move(changes));
}

void DiskImage::sync_directory(const std::string& path) {
  const auto is_in_directory = [&path](const auto& entry) { return get_parent_path(entry.first) == path; };
  for (Entries& changes : std::exchange(unsynced_changes_, {})) {
    if (std::ranges::any_of(changes, is_in_directory)) {
      apply_changes(durable_entries_, changes);
    } else {
      unsynced_changes_.push_back(std::move(changes));
    }
  }
}

std::uint64_t DiskImage::get_used_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [path, node] : entries_) used_bytes += node->content.get_allocated_bytes();
  return used_bytes;
}

void DiskImage::crash_process(Random& random) {
  for (auto& [name, index] : indexes_) index->crash(random);
}

void DiskImage::lose_power(PowerLossMode mode, Random& random) {
  for (const Entries& changes : std::exchange(unsynced_changes_, {})) {
    if (mode == PowerLossMode::kKeepAll || (mode != PowerLossMode::kDropAll && random.generate_bool())) {
      apply_changes(durable_entries_, changes);
    }
  }
  entries_.clear();
  // A directory sorts before its entries.
  for (const auto& [path, node] : durable_entries_) {
    if (!has_directory(get_parent_path(path))) continue;
    node->content.lose_power(mode, random);
    entries_.emplace(path, node);
  }
  durable_entries_ = entries_;
}

std::string DiskImage::flip_random_bit(Random& random, std::string_view path_prefix) {
  std::vector<std::pair<const Entries::value_type*, std::uint64_t>> blocks;
  for (const auto& entry : entries_) {
    if (!entry.first.starts_with(path_prefix)) continue;
    for (const std::uint64_t offset : entry.second->content.list_data_block_offsets()) {
      blocks.emplace_back(&entry, offset);
    }
  }
  if (blocks.empty()) return {};
  const auto [entry, block_offset] = random.choose_element(blocks);
  FileContent& content = entry->second->content;
  // Most blocks hold a short record followed by padding.
  const std::uint64_t span = random.choose_value<std::uint64_t>({64, 512, kDiskBlockSize});
  const std::uint64_t offset =
      block_offset + random.generate_below(std::min(span, content.get_size() - block_offset));
  content.flip_bit(offset, random.generate_below(8));
  return fmt::format("{}:{}", entry->first, offset);
}

}  // namespace shoal::simulator
