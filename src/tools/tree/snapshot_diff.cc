#include "tools/tree/snapshot_diff.h"

#include <google/protobuf/util/message_differencer.h>

#include "client/attribute_conversion.h"
#include "protocol/inode_filter.h"
#include "tools/tree/entry_batches.h"
#include "tools/tree/interleaved_pages.h"
#include "tools/tree/tree_walk.h"

namespace shoal::tree {
namespace {

using Page = std::vector<DirectoryEntry>;

bool has_changed(pb::Attributes base, const pb::Attributes& target) {
  base.set_access_time(target.access_time());
  return has_unversioned_writes(base) || has_unversioned_writes(target) ||
         !google::protobuf::util::MessageDifferencer::Equals(base, target);
}

// The visited names of a file with several links. A backup can link only the names that it copies together,
// and the rename of a directory changes the paths of just some.
struct LinkGroup {
  std::uint32_t visited_count = 0;
  bool is_copied = false;
  std::vector<std::string> unreported_paths;
};

struct DiffWalk {
  void record_file(std::string path, const pb::Attributes& file, bool needs_copy) {
    LinkGroup& group = link_groups[file.inode_id()];
    group.is_copied |= needs_copy;
    group.unreported_paths.push_back(std::move(path));
    if (group.is_copied) {
      for (const std::string& link_path : std::exchange(group.unreported_paths, {}))
        diff.report_change(DiffAction::kCopy, link_path);
    }
    if (++group.visited_count >= file.link_count()) link_groups.erase(file.inode_id());
  }

  const SnapshotDiff& diff;
  Progress& progress;
  BatchRunner batches;
  absl::flat_hash_map<InodeId, LinkGroup> link_groups;
};

// The directories that one path names in the two snapshots. At least one exists.
struct DirectoryPair {
  std::optional<Attributes> base;
  std::optional<Attributes> target;
  bool needs_copy = false;
};

// Compares the directories by name, so that a renamed, replaced or widened one is no special case.
class DiffVisitor final : public DirectoryVisitor {
 public:
  // The parent of the root has an empty `path`, and no directories.
  DiffVisitor(DiffWalk& walk, TreePath path, DirectoryPair directories)
      : walk_(walk), diff_(walk.diff), path_(std::move(path)), directories_(std::move(directories)) {
    if (directories_.base) base_stream_ = diff_.base.open_directory(*directories_.base);
    if (directories_.target) target_stream_ = diff_.target.open_directory(*directories_.target);
  }

  Task<Status> walk_root() {
    const DirectoryEntry root{".", diff_.target.get_root_id(), S_IFDIR};
    base_entries_.emplace(root.name, BaseEntry{root.inode_id, root.file_type});
    SHOAL_CO_TRY(co_await compare_entries({&root, 1}));
    co_await walk_tree(diff_.target.get_router().get_loop(), *this, root, root.name, walk_.progress);
    co_return {};
  }

  // Returns only the subdirectories.
  Task<Result<Page>> read_page() override {
    if (base_stream_) SHOAL_CO_TRY(co_await read_base_entries());
    while (target_stream_ && subdirectory_entries_.empty() && !walk_.progress.is_stopping) {
      SHOAL_CO_ASSIGN(const Page page, co_await read_interleaved_pages(*target_stream_));
      if (page.empty()) target_stream_.reset();
      const BatchRunner::BatchFunction compare_batch = std::bind_front(&DiffVisitor::compare_entries, this);
      SHOAL_CO_TRY(co_await walk_.batches.run_batches(page, compare_batch));
    }
    if (!target_stream_ && !base_entries_.empty()) {
      Page entries;
      for (const auto& [name, entry] : std::exchange(base_entries_, {}))
        entries.push_back({name, entry.inode_id, entry.file_type});
      const BatchRunner::BatchFunction remove_batch =
          std::bind_front(&DiffVisitor::add_removed_entries, this);
      SHOAL_CO_TRY(co_await walk_.batches.run_batches(entries, remove_batch));
    }
    co_return std::exchange(subdirectory_entries_, {});
  }

  Task<Status> visit_file(const DirectoryEntry& /*entry*/) override { co_return {}; }

  Task<Result<std::unique_ptr<DirectoryVisitor>>> enter_directory(const DirectoryEntry& entry) override {
    co_return std::unique_ptr<DirectoryVisitor>(std::make_unique<DiffVisitor>(
        walk_, TreePath(path_, entry.name), std::move(subdirectories_.extract(entry.name).mapped())));
  }

  Task<Status> leave_directory(bool is_complete) override {
    if (!directories_.target) {
      if (is_complete) diff_.report_change(DiffAction::kRemove, path_.to_string());
    } else if (directories_.needs_copy) {
      diff_.report_change(DiffAction::kCopy, path_.to_string());
    }
    co_await diff_.flush_reports();
    co_return {};
  }

 private:
  struct BaseEntry {
    InodeId inode_id = 0;
    std::uint32_t file_type = 0;
  };

  Task<Status> read_base_entries() {
    while (!walk_.progress.is_stopping) {
      SHOAL_CO_ASSIGN(Page page, co_await base_stream_->read_page());
      if (page.empty()) break;
      for (DirectoryEntry& entry : page)
        base_entries_.emplace(std::move(entry.name), BaseEntry{entry.inode_id, entry.file_type});
    }
    base_stream_.reset();
    co_return {};
  }

  // rsync would change a symbolic link or a special file in place, and with it the other links of its inode.
  static bool is_updatable(const BaseEntry& base, const DirectoryEntry& target) {
    return base.inode_id == target.inode_id ||
           (base.file_type == target.file_type && (S_ISREG(base.file_type) || S_ISDIR(base.file_type)));
  }

  // For entries of the target. A name that is not updatable stays in base_entries_, to be removed.
  Task<Status> compare_entries(EntryBatch entries) {
    if (walk_.progress.is_stopping) co_return {};
    std::vector<InodeId> base_ids;  // For each of `entries`. 0 if the base has no updatable entry.
    std::vector<InodeId> kept_ids;
    std::vector<InodeId> added_ids;
    for (const DirectoryEntry& entry : entries) {
      const auto base = base_entries_.find(entry.name);
      const bool has_base = base != base_entries_.end() && is_updatable(base->second, entry);
      base_ids.push_back(has_base ? base->second.inode_id : 0);
      (base_ids.back() == entry.inode_id ? kept_ids : added_ids).push_back(entry.inode_id);
      if (has_base) base_entries_.erase(base);
    }
    directories_.needs_copy |= !added_ids.empty();
    const pb::InodeFilter filter;
    SHOAL_CO_ASSIGN(InodeSelection targets, co_await diff_.target.select_inodes(std::move(kept_ids), filter,
                                                                                diff_.base.get_id().epoch));
    SHOAL_CO_ASSIGN(InodeSelection added, co_await diff_.target.select_inodes(std::move(added_ids), filter));
    targets.matches.merge(added.matches);
    std::vector<InodeId> needed_ids;
    for (std::size_t index = 0; index < entries.size(); ++index) {
      if (base_ids[index] != 0 && targets.matches.contains(entries[index].inode_id))
        needed_ids.push_back(base_ids[index]);
    }
    SHOAL_CO_ASSIGN(const InodeSelection bases,
                    co_await diff_.base.select_inodes(std::move(needed_ids), filter));
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const auto target = targets.matches.find(entries[index].inode_id);
      if (target == targets.matches.end()) continue;
      add_target_entry(entries[index],
                       base_ids[index] == 0 ? nullptr : bases.matches.at(base_ids[index]).get(),
                       *target->second);
    }
    co_await diff_.flush_reports();
    co_return {};
  }

  void add_target_entry(const DirectoryEntry& entry, const pb::Attributes* base,
                        const pb::Attributes& target) {
    const bool needs_copy = base == nullptr || has_changed(*base, target);
    if (!S_ISDIR(entry.file_type)) return walk_.record_file(path_.join_name(entry.name), target, needs_copy);
    add_subdirectory(entry, {.base = base != nullptr ? std::optional(to_attributes(*base)) : std::nullopt,
                             .target = to_attributes(target),
                             .needs_copy = needs_copy});
  }

  Task<Status> add_removed_entries(EntryBatch entries) {
    directories_.needs_copy = true;
    Page subdirectories;
    for (const DirectoryEntry& entry : entries) {
      if (S_ISDIR(entry.file_type)) {
        subdirectories.push_back(entry);
      } else {
        diff_.report_change(DiffAction::kRemove, path_.join_name(entry.name));
      }
    }
    const pb::InodeFilter filter;
    SHOAL_CO_ASSIGN(const InodeSelection bases,
                    co_await diff_.base.select_inodes(list_inode_ids(subdirectories), filter));
    for (const DirectoryEntry& entry : subdirectories)
      add_subdirectory(entry, {.base = to_attributes(*bases.matches.at(entry.inode_id))});
    co_await diff_.flush_reports();
    co_return {};
  }

  void add_subdirectory(const DirectoryEntry& entry, DirectoryPair directories) {
    if (subdirectories_.emplace(entry.name, std::move(directories)).second)
      subdirectory_entries_.push_back(entry);
  }

  DiffWalk& walk_;
  const SnapshotDiff& diff_;
  TreePath path_;
  DirectoryPair directories_;
  std::unique_ptr<DirectoryStream> base_stream_;  // Each stream is null after its end.
  std::unique_ptr<DirectoryStream> target_stream_;
  absl::flat_hash_map<std::string, BaseEntry> base_entries_;  // Those that the target has not yet matched.
  Page subdirectory_entries_;                                 // For the next page.
  std::map<std::string, DirectoryPair> subdirectories_;       // Those that await enter_directory.
};

}  // namespace

Task<Status> list_changes(const SnapshotDiff& diff, Progress& progress) {
  if (diff.base.get_id().epoch > diff.target.get_id().epoch)
    co_return Error{ErrorCode::kInvalidArgument, "the first snapshot is newer than the second"};
  DiffWalk walk{
      .diff = diff, .progress = progress, .batches = BatchRunner(diff.target.get_router().get_loop())};
  DiffVisitor parent(walk, {}, {});
  co_return co_await parent.walk_root();
}

}  // namespace shoal::tree
