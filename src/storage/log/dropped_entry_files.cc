#include "storage/log/dropped_entry_files.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>

#include "proto/storage.pb.h"

namespace shoal::storage {
namespace {

constexpr const char* kDirectory = "dropped-entries";
constexpr const char* kTemporaryPath = "dropped-entries/.incomplete";
constexpr std::uint64_t kReadBytes = 4 * kMiB;

Result<std::vector<std::string>> list_paths(Disk& disk) {
  const Result<std::vector<std::string>> names = disk.list_directory(kDirectory);
  std::vector<std::string> paths;
  if (names.code() == ErrorCode::kNotFound) return paths;
  SHOAL_TRY(names);
  for (const std::string& name : *names) paths.push_back(fmt::format("{}/{}", kDirectory, name));
  std::erase(paths, kTemporaryPath);
  return paths;
}

void append_entry(std::string& output, std::uint64_t group_id, const LogEntry& entry) {
  pb::DroppedEntry record;
  record.set_group_id(group_id);
  record.set_index(entry.index);
  record.set_term(entry.term);
  record.set_command(std::string(entry.command.view()));
  for (const Bytes& payload : entry.payloads) record.add_payloads(std::string(payload.view()));
  google::protobuf::io::StringOutputStream stream(&output);
  google::protobuf::util::SerializeDelimitedToZeroCopyStream(record, &stream);
}

Status append_to_temporary_file(Disk& disk, std::uint64_t offset, std::string_view content) {
  SHOAL_TRY(disk.create_directory(kDirectory));
  SHOAL_ASSIGN(const std::shared_ptr<File> file, disk.open_file(kTemporaryPath, {.create = true}));
  SHOAL_TRY(file->truncate(offset));
  SHOAL_TRY(file->write(offset, content));
  return file->sync();
}

Status publish_temporary_file(Disk& disk, const std::string& path) {
  SHOAL_TRY(disk.rename_file(kTemporaryPath, path));
  SHOAL_TRY(disk.sync_directory("."));
  return disk.sync_directory(kDirectory);
}

}  // namespace

Status DroppedEntryFiles::load_paths() {
  SHOAL_ASSIGN(paths_, list_paths(context_.disk));
  return {};
}

// One queue orders the listings with the saves.
Task<> DroppedEntryFiles::refresh_paths() {
  auto listing =
      context_.run_on_disk(DiskQueue::kBackground, [&disk = context_.disk] { return list_paths(disk); });
  Result<std::vector<std::string>> paths = co_await listing;
  if (paths) paths_ = *std::move(paths);
}

Task<Status> DroppedEntryFiles::save_entries(StorageEngine& engine, EntrySelection selection) {
  const LogIndex last_index = engine.get_last_index();
  const std::string path = fmt::format("{}/{}-{}-{}", kDirectory, selection.group_id,
                                       engine.get_term(last_index).value(), last_index);
  std::uint64_t file_size = 0;
  for (LogIndex index = selection.first_index; index <= last_index;) {
    const auto entries = co_await engine.read_entries(index, kReadBytes);
    if (entries.code() == ErrorCode::kCorruption) {
      context_.loop.get_logger().error("cannot save a damaged log entry: index={}", index++);
      continue;
    }
    SHOAL_CO_TRY(entries);
    index += entries->size();
    std::string content;
    for (const LogEntryPointer& entry : *entries) {
      if (entry->kind == selection.kind) append_entry(content, selection.group_id, *entry);
    }
    if (content.empty()) continue;
    const std::uint64_t offset = std::exchange(file_size, file_size + content.size());
    Future<Status> write = context_.run_on_disk(DiskQueue::kBackground,
                                                [&disk = context_.disk, offset, batch = std::move(content)] {
                                                  return append_to_temporary_file(disk, offset, batch);
                                                });
    SHOAL_CO_TRY(co_await write);
  }
  if (file_size == 0) co_return {};
  Future<Status> publication = context_.run_on_disk(
      DiskQueue::kBackground, [&disk = context_.disk, path] { return publish_temporary_file(disk, path); });
  SHOAL_CO_TRY(co_await publication);
  context_.loop.get_logger().error(
      "saved dropped log entries, which may have been acknowledged: path={} first_index={} last_index={}",
      path, selection.first_index, last_index);
  co_await refresh_paths();
  co_return {};
}

}  // namespace shoal::storage
