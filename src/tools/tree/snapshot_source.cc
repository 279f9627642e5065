#include "tools/tree/snapshot_source.h"

#include <absl/strings/str_split.h>

#include <deque>

#include "base/common/escape.h"
#include "base/common/generation_cache.h"
#include "base/runtime/async.h"
#include "posix/directory_path.h"
#include "posix/permissions.h"
#include "protocol/nonzero_blocks.h"
#include "tools/tree/interleaved_pages.h"
#include "tools/tree/volume_endpoints.h"

namespace shoal::tree {
namespace {

constexpr std::size_t kReadAheadChunkCount = 8;

class SnapshotExtentReader final : public ExtentReader {
 public:
  SnapshotExtentReader(const SnapshotReader& reader, const Progress& progress, SnapshotInode file)
      : reader_(reader), progress_(progress), file_(std::move(file)) {}

  Task<Result<DataExtent>> read_extent() override {
    if (!chunk_indexes_) {
      SHOAL_CO_ASSIGN(chunk_indexes_, co_await reader_.list_data_chunks(file_));
    }
    while (extents_.empty() && chunk_indexes_->find_next(next_index_) != nullptr) {
      if (progress_.is_stopping) co_return ErrorCode::kInterrupted;
      SHOAL_CO_TRY(co_await read_next_chunks());
    }
    if (extents_.empty()) co_return DataExtent();
    DataExtent extent = std::move(extents_.front());
    extents_.pop_front();
    co_return extent;
  }

 private:
  Task<Status> read_next_chunks() {
    const Interval interval = *chunk_indexes_->find_next(next_index_);
    const ChunkIndex first_index = std::max(next_index_, interval.begin);
    const auto end_index = std::min<ChunkIndex>(interval.end, first_index + kReadAheadChunkCount);
    std::vector<Task<Result<SnapshotChunk>>> reads;
    for (ChunkIndex index = first_index; index < end_index; ++index)
      reads.push_back(reader_.read_chunk(file_, get_chunk_range(index, 0, file_.attributes.size)));
    next_index_ = first_index;
    for (const Result<SnapshotChunk>& chunk :
         co_await await_all(reader_.get_router().get_loop(), std::move(reads))) {
      SHOAL_CO_TRY(chunk);
      IntervalSet ranges = chunk->data_ranges;
      // Only the block map, which has no versions, tells small holes from written zeros.
      if (file_.attributes.hole_size != 0)
        ranges = ranges.intersect(find_nonzero_blocks(chunk->content.view()));
      for (const Interval& range : ranges.get_intervals()) {
        extents_.push_back({get_chunk_start(next_index_) + range.begin,
                            chunk->content.slice(range.begin, range.end - range.begin)});
      }
      ++next_index_;
    }
    co_return {};
  }

  const SnapshotReader& reader_;
  const Progress& progress_;
  SnapshotInode file_;
  std::optional<IntervalSet> chunk_indexes_;
  ChunkIndex next_index_ = 0;
  std::deque<DataExtent> extents_;
};

class SnapshotSource final : public SourceDirectory {
 public:
  // The parent of the copy's root has no stream.
  SnapshotSource(const SnapshotLocation& root, const Progress& progress,
                 std::unique_ptr<DirectoryStream> stream)
      : root_(root), progress_(progress), stream_(std::move(stream)) {}

  Task<Result<std::vector<DirectoryEntry>>> read_page() override { return read_interleaved_pages(*stream_); }

  Task<Result<FileStatus>> get_status(const DirectoryEntry& entry) override {
    SHOAL_CO_ASSIGN(SnapshotInode inode, co_await root_.reader.get_inode(entry.inode_id));
    FileStatus status{.attributes = inode.attributes};
    recent_inodes_[entry.inode_id] = std::move(inode);
    co_return status;
  }

  Task<Result<SourceFile>> open_file(const DirectoryEntry& entry, const FileStatus& /*status*/) override {
    SHOAL_CO_ASSIGN(SnapshotInode inode, co_await take_inode(entry.inode_id));
    SourceFile file;
    SHOAL_CO_ASSIGN(file.metadata, make_metadata(inode));
    const Attributes& attributes = file.metadata.attributes;
    if (!S_ISREG(attributes.mode) || attributes.size == 0) co_return std::move(file);
    if (attributes.size > kChunkSize || attributes.hole_size != 0) {
      file.reader = std::make_unique<SnapshotExtentReader>(root_.reader, progress_, std::move(inode));
    } else {
      SHOAL_CO_ASSIGN(file.content, co_await root_.reader.read_content(inode, 0, attributes.size));
    }
    co_return std::move(file);
  }

  Task<Result<std::unique_ptr<SourceDirectory>>> open_directory(const DirectoryEntry& entry,
                                                                Metadata& metadata) override {
    SHOAL_CO_ASSIGN(const SnapshotInode inode, co_await take_inode(entry.inode_id));
    SHOAL_CO_ASSIGN(metadata, make_metadata(inode));
    co_return std::unique_ptr<SourceDirectory>(
        std::make_unique<SnapshotSource>(root_, progress_, root_.reader.open_directory(inode.attributes)));
  }

 private:
  Task<Result<SnapshotInode>> take_inode(InodeId inode_id) {
    const SnapshotInode* recent = recent_inodes_.find(inode_id);
    if (recent == nullptr) return root_.reader.get_inode(inode_id);
    Task<Result<SnapshotInode>> inode = make_ready_task<Result<SnapshotInode>>(*recent);
    recent_inodes_.erase(inode_id);
    return inode;
  }

  [[nodiscard]] Result<Metadata> make_metadata(const SnapshotInode& inode) const {
    Metadata metadata{inode.attributes, inode.symlink_target, inode.extended_attributes};
    SHOAL_TRY(authorize_copy(root_.caller, metadata));
    return metadata;
  }

  const SnapshotLocation& root_;
  const Progress& progress_;
  std::unique_ptr<DirectoryStream> stream_;
  GenerationCache<InodeId, SnapshotInode> recent_inodes_{1024};  // Between get_status and open_file.
};

Result<std::deque<std::string>> split_path(const std::string& path) {
  std::deque<std::string> names;
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(path, '/', absl::SkipEmpty()))) {
    if (name == "..") return Error{ErrorCode::kInvalidArgument, "a path in a snapshot must not contain .."};
    if (name != kOwnName) names.emplace_back(name);
  }
  return names;
}

// Turns `names`, a path from `start.directory`, into the path from the root of its project. The caller has
// reached that directory, and needs no permission on its ancestors.
Task<Result<InodeId>> find_project(const VolumeLocation& start, std::deque<std::string>& names) {
  Result<Attributes> inode = start.directory;
  for (auto name = names.begin();
       name != names.end() && inode && S_ISDIR(inode->mode) && inode->project_id == 0; ++name) {
    inode = co_await look_up_entry(start.client, start.caller, *inode, *name);
    if (!inode || inode->project_id != inode->inode_id) continue;
    names.erase(names.begin(), name + 1);
    co_return inode->project_id;
  }
  if (inode.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(inode);
  const posix::NameHint get_no_hint = [](InodeId /*directory_id*/) { return std::string(); };
  SHOAL_CO_ASSIGN(std::vector<posix::PathStep> steps,
                  co_await posix::find_directory_path(start.client, start.directory.inode_id, get_no_hint));
  const InodeId project_id = start.directory.project_id;
  for (; !steps.empty() && steps.back().directory.inode_id != project_id; steps.pop_back())
    names.push_front(std::move(steps.back().name));
  co_return project_id;
}

}  // namespace

Task<Result<SnapshotLocation>> resolve_snapshot_path(const VolumeLocation& start, std::string path,
                                                     SnapshotSelector selector) {
  SHOAL_CO_ASSIGN(std::deque<std::string> names, split_path(path));
  SHOAL_CO_ASSIGN(const InodeId project_id, co_await find_project(start, names));
  const Result<SnapshotReader> reader =
      co_await open_snapshot(start.client.get_router(), project_id, std::move(selector));
  if (!reader && project_id == 0) {
    co_return make_error(reader.code(), "is outside every project, so its project is /: {}",
                         reader.error().to_string());
  }
  SHOAL_CO_TRY(reader);
  SHOAL_CO_ASSIGN(SnapshotInode inode, co_await reader->get_inode(reader->get_root_id()));
  for (const std::string& name : names) {
    if (S_ISLNK(inode.attributes.mode))
      co_return Error{ErrorCode::kNotDirectory, "leads through a symbolic link in the snapshot"};
    if (S_ISDIR(inode.attributes.mode)) SHOAL_CO_TRY(check_access(start.caller, inode.attributes, X_OK));
    Result<SnapshotInode> child = co_await reader->look_up(inode.attributes, name);
    if (child.code() == ErrorCode::kNotFound)
      co_return make_error(ErrorCode::kNotFound, "the snapshot has no \"{}\" in this path",
                           escape_name(name));
    SHOAL_CO_ASSIGN(inode, std::move(child));
  }
  DirectoryEntry entry{names.empty() ? std::string(kOwnName) : names.back(), inode.attributes.inode_id,
                       inode.attributes.mode & S_IFMT};
  co_return SnapshotLocation{*reader, start.caller, std::move(entry)};
}

CopySource open_snapshot_source(const SnapshotLocation& location, const Progress& progress) {
  return {std::make_unique<SnapshotSource>(location, progress, nullptr), location.entry};
}

}  // namespace shoal::tree
