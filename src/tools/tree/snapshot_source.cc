#include "tools/tree/snapshot_source.h"

#include <absl/strings/str_split.h>

#include <deque>

#include "base/common/escape.h"
#include "base/common/generation_cache.h"
#include "base/runtime/async.h"
#include "posix/directory_path.h"
#include "posix/permissions.h"
#include "tools/tree/interleaved_pages.h"
#include "tools/tree/volume_endpoints.h"

namespace shoal::tree {
namespace {

constexpr std::size_t kReadAheadChunkCount = 8;

class SnapshotExtentReader final : public ExtentReader {
 public:
  SnapshotExtentReader(const SnapshotReader& reader, SnapshotInode file)
      : reader_(reader), file_(std::move(file)), chunk_indexes_(get_possible_chunks(file_)) {}

  Task<Result<DataExtent>> read_extent() override {
    while (extents_.empty() && chunk_indexes_.find_next(next_index_) != nullptr)
      SHOAL_CO_TRY(co_await read_next_chunks());
    if (extents_.empty()) co_return DataExtent();
    DataExtent extent = std::move(extents_.front());
    extents_.pop_front();
    co_return extent;
  }

 private:
  Task<Status> read_next_chunks() {
    const Interval interval = *chunk_indexes_.find_next(next_index_);
    const ChunkIndex first_index = std::max(next_index_, interval.begin);
    const auto end_index = std::min<ChunkIndex>(interval.end, first_index + kReadAheadChunkCount);
    std::vector<Task<Result<SnapshotChunk>>> reads;
    for (ChunkIndex index = first_index; index < end_index; ++index)
      reads.push_back(reader_.read_chunk(file_, get_chunk_range(index, 0, file_.attributes.size)));
    next_index_ = first_index;
    for (const Result<SnapshotChunk>& chunk :
         co_await await_all(reader_.get_router().get_loop(), std::move(reads))) {
      SHOAL_CO_TRY(chunk);
      for (const Interval& range : chunk->data_ranges.get_intervals()) {
        extents_.push_back({get_chunk_start(next_index_) + range.begin,
                            chunk->content.slice(range.begin, range.end - range.begin)});
      }
      ++next_index_;
    }
    co_return {};
  }

  const SnapshotReader& reader_;
  SnapshotInode file_;
  IntervalSet chunk_indexes_;
  ChunkIndex next_index_ = 0;
  std::deque<DataExtent> extents_;
};

class SnapshotSource final : public SourceDirectory {
 public:
  // The parent of the copy's root has no stream.
  SnapshotSource(const SnapshotLocation& root, std::unique_ptr<DirectoryStream> stream)
      : root_(root), stream_(std::move(stream)) {}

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
      file.reader = std::make_unique<SnapshotExtentReader>(root_.reader, std::move(inode));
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
        std::make_unique<SnapshotSource>(root_, root_.reader.open_directory(inode.attributes)));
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
  std::unique_ptr<DirectoryStream> stream_;
  GenerationCache<InodeId, SnapshotInode> recent_inodes_{1024};  // Between get_status and open_file.
};

// Returns the names from the volume's root.
Task<Result<std::deque<std::string>>> list_path_names(const VolumeLocation& start, std::string path) {
  const posix::NameHint get_no_hint = [](InodeId /*directory_id*/) { return std::string(); };
  SHOAL_CO_ASSIGN(std::vector<posix::PathStep> steps,
                  co_await posix::find_directory_path(start.client, start.directory.inode_id, get_no_hint));
  std::deque<std::string> names;
  for (posix::PathStep& step : steps) names.push_back(std::move(step.name));
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(path, '/', absl::SkipEmpty()))) {
    if (name == "..")
      co_return Error{ErrorCode::kInvalidArgument, "a path in a snapshot must not contain .."};
    if (name != kOwnName) names.emplace_back(name);
  }
  co_return names;
}

// Removes the path of the project from `names`.
Task<Result<InodeId>> find_project(Client& client, const Caller& caller, std::deque<std::string>& names) {
  Result<Attributes> inode = co_await client.get_permissions(kRootInodeId);
  for (auto name = names.begin(); name != names.end() && inode && S_ISDIR(inode->mode); ++name) {
    inode = co_await look_up_entry(client, caller, *inode, *name);
    if (!inode || inode->project_id != inode->inode_id) continue;
    names.erase(names.begin(), name + 1);
    co_return inode->project_id;
  }
  if (inode.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(inode);
  co_return InodeId{0};
}

}  // namespace

Task<Result<SnapshotLocation>> resolve_snapshot_path(const VolumeLocation& start, std::string path,
                                                     SnapshotSelector selector) {
  SHOAL_CO_ASSIGN(std::deque<std::string> names, co_await list_path_names(start, std::move(path)));
  SHOAL_CO_ASSIGN(const InodeId project_id, co_await find_project(start.client, start.caller, names));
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

CopySource open_snapshot_source(const SnapshotLocation& location) {
  return {std::make_unique<SnapshotSource>(location, nullptr), location.entry};
}

}  // namespace shoal::tree
