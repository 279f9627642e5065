#include "tools/tree/tree_usage.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/common/saturation.h"
#include "tools/tree/tree_walk.h"

namespace shoal::tree {
namespace {

struct Measurement {
  // Returns false if another link of `file` has been visited.
  bool record_link(const Attributes& file) {
    if (file.link_count <= 1) return true;
    const auto [position, is_first] = unvisited_link_counts.try_emplace(file.inode_id, file.link_count);
    if (--position->second == 0) unvisited_link_counts.erase(position);
    return is_first;
  }

  const VolumeLocation& root;
  std::uint32_t max_depth;
  Progress& progress;
  absl::flat_hash_map<InodeId, std::uint32_t> unvisited_link_counts;
  std::vector<TreeUsage> usages;
};

class UsageVisitor final : public DirectoryVisitor {
 public:
  // For the parent of the root.
  UsageVisitor(Measurement& measurement, std::string root_path)
      : measurement_(measurement), usage_{.path = std::move(root_path)} {}

  UsageVisitor(UsageVisitor& parent, const DirectoryEntry& entry)
      : measurement_(parent.measurement_),
        parent_(&parent),
        depth_(parent.depth_ + 1),
        path_(parent.path_, depth_ == 0 ? parent.usage_.path : entry.name),
        usage_{.directory_count = 1},
        stream_(measurement_.root.client.open_directory(entry.inode_id)) {}

  [[nodiscard]] const TreeUsage& get_usage() const { return usage_; }

  // Adds up the files in batches, and returns only the subdirectories.
  Task<Result<std::vector<DirectoryEntry>>> read_page() override {
    std::vector<DirectoryEntry> subdirectories;
    while (subdirectories.empty() && !measurement_.progress.is_stopping) {
      Result<std::vector<DirectoryEntry>> page = co_await stream_->read_page();
      if (page.code() == ErrorCode::kNotFound || (page && page->empty())) break;
      SHOAL_CO_TRY(page);
      std::vector<InodeId> file_ids;
      for (DirectoryEntry& entry : *page) {
        if (S_ISDIR(entry.file_type)) {
          subdirectories.push_back(std::move(entry));
        } else {
          file_ids.push_back(entry.inode_id);
        }
      }
      SHOAL_CO_TRY(co_await add_files(std::move(file_ids)));
    }
    co_return std::move(subdirectories);
  }

  Task<Status> visit_file(const DirectoryEntry& entry) override { return add_files({entry.inode_id}); }

  Task<Result<std::unique_ptr<DirectoryVisitor>>> enter_directory(const DirectoryEntry& entry) override {
    const Result<Attributes> directory =
        co_await authorize_listing(measurement_.root.client, measurement_.root.caller, entry.inode_id);
    if (directory.code() == ErrorCode::kNotFound) co_return std::unique_ptr<DirectoryVisitor>();
    SHOAL_CO_TRY(directory);
    co_return std::unique_ptr<DirectoryVisitor>(std::make_unique<UsageVisitor>(*this, entry));
  }

  Task<Status> leave_directory(bool /*is_complete*/) override {
    ++measurement_.progress.directory_count;
    TreeUsage& total = parent_->usage_;
    total.stored_bytes += usage_.stored_bytes;
    total.apparent_bytes = add_saturating(total.apparent_bytes, usage_.apparent_bytes);
    total.file_count += usage_.file_count;
    total.directory_count += usage_.directory_count;
    if (depth_ > 0 && depth_ <= measurement_.max_depth)
      measurement_.usages.emplace_back(usage_).path = path_.to_string();
    co_return {};
  }

 private:
  Task<Status> add_files(std::vector<InodeId> file_ids) {
    SHOAL_CO_ASSIGN(const auto files,
                    co_await measurement_.root.client.get_many_attributes(std::move(file_ids)));
    for (const std::optional<Attributes>& file : files) {
      if (!file) continue;
      ++usage_.file_count;
      ++measurement_.progress.file_count;
      if (!measurement_.record_link(*file)) continue;
      usage_.apparent_bytes = add_saturating(usage_.apparent_bytes, file->size);
      usage_.stored_bytes += file->size - file->hole_size;
      measurement_.progress.byte_count += file->size - file->hole_size;
    }
    co_return {};
  }

  Measurement& measurement_;
  UsageVisitor* parent_ = nullptr;
  std::int64_t depth_ = -1;  // 0 for the root.
  TreePath path_;
  TreeUsage usage_;
  std::unique_ptr<DirectoryStream> stream_;
};

}  // namespace

Task<Result<std::vector<TreeUsage>>> measure_tree(EventLoop& loop, VolumeLocation location, std::string path,
                                                  std::uint32_t max_depth, Progress& progress) {
  SHOAL_CO_ASSIGN(DirectoryEntry root, co_await look_up_entry(location));
  Measurement measurement{.root = location, .max_depth = max_depth, .progress = progress};
  UsageVisitor parent(measurement, path);
  co_await walk_tree(loop, parent, std::move(root), std::move(path), progress);
  measurement.usages.push_back(parent.get_usage());
  std::ranges::sort(measurement.usages, {}, &TreeUsage::path);
  co_return std::move(measurement.usages);
}

}  // namespace shoal::tree
