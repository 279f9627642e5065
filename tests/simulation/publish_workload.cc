#include "simulation/publish_workload.h"

#include <cstring>

#include "simulation/failure.h"
#include "simulation/operation_executor.h"

namespace shoal::simulation {
namespace {

std::string generate_content(std::uint64_t file_index, std::uint64_t size) {
  std::string content(size + sizeof(std::uint64_t), '\0');
  for (std::uint64_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = ((file_index << 32) + offset + 1) * 0x9E3779B97F4A7C15;
    std::memcpy(content.data() + offset, &word, sizeof word);
  }
  content.resize(size);
  return content;
}

}  // namespace

PublishWorkload::PublishWorkload(simulator::Random& random, InodeId directory_id)
    : random_(random), directory_id_(directory_id) {}

Location PublishWorkload::get_temporary_location(const File& file) const {
  return {directory_id_, fmt::format(".tmp-{}", file.index)};
}

Location PublishWorkload::get_final_location(const File& file) const {
  return {directory_id_, fmt::format("file-{}", file.index)};
}

std::uint64_t PublishWorkload::choose_size() {
  if (random_.generate_bool(0.005)) return random_.generate_between(kChunkSize, 2 * kChunkSize + kKiB);
  return random_.generate_between(1, random_.generate_bool(0.1) ? 100 * kKiB : 6 * kKiB);
}

Task<Status> PublishWorkload::run_random_operation(Client& client) {
  if (files_.empty() || random_.generate_bool(0.4)) return publish_file(client);
  if (random_.generate_bool(0.25)) return verify_listing(client);
  File& file = files_[files_.size() - 1 - random_.generate_below(random_.generate_between(1, files_.size()))];
  const bool is_deletable =
      file.acknowledged_stage == Stage::kPublished && file.requested_stage == Stage::kPublished;
  return is_deletable && random_.generate_bool(0.3) ? delete_file(client, file) : verify_file(client, file);
}

Task<Status> PublishWorkload::publish_file(Client& client) {
  File& file = files_.emplace_back(File{files_.size(), choose_size()});
  std::string content = generate_content(file.index, file.size);
  NewFile new_file;
  if (file.size <= kChunkSize && random_.generate_bool())
    new_file.content = Bytes(std::exchange(content, {}));
  SHOAL_CO_ASSIGN(const Attributes attributes,
                  co_await client.create(get_temporary_location(file), new_file));
  file.acknowledged_stage = Stage::kTemporary;
  if (!content.empty())
    SHOAL_CO_TRY(co_await write_and_sync(client, attributes.inode_id, 0, std::move(content)));
  file.requested_stage = Stage::kPublished;
  SHOAL_CO_TRY(co_await client.rename(get_temporary_location(file), get_final_location(file)));
  file.acknowledged_stage = Stage::kPublished;
  co_return {};
}

Task<Status> PublishWorkload::delete_file(Client& client, File& file) {
  file.requested_stage = Stage::kDeleted;
  SHOAL_CO_TRY(co_await client.unlink(get_final_location(file)));
  file.acknowledged_stage = Stage::kDeleted;
  co_return {};
}

Task<Status> PublishWorkload::verify_file(Client& client, const File& file) {
  const Stage earliest_stage = file.acknowledged_stage;
  const Result<Attributes> attributes = co_await client.lookup(get_final_location(file));
  if (attributes.code() == ErrorCode::kNotFound) {
    expect_true(earliest_stage != Stage::kPublished || file.requested_stage == Stage::kDeleted,
                "the lookup of published file-{} found nothing", file.index);
    co_return {};
  }
  SHOAL_CO_TRY(attributes);
  expect_true(earliest_stage != Stage::kDeleted, "the lookup of deleted file-{} succeeded", file.index);
  expect_true(attributes->size == file.size, "file-{} has size {}, expected {}", file.index, attributes->size,
              file.size);
  const std::unique_ptr<OpenFile> open_file = client.open_file(attributes->inode_id);
  const Result<Bytes> content = co_await open_file->read(0, file.size + 1);
  if (content.code() == ErrorCode::kStaleHandle && file.requested_stage == Stage::kDeleted) co_return {};
  SHOAL_CO_TRY(content);
  expect_true(content->view() == generate_content(file.index, file.size),
              "file-{} of size {} has wrong content", file.index, file.size);
  co_return {};
}

Task<Status> PublishWorkload::verify_listing(Client& client) {
  const std::deque<File> files_at_start = files_;
  SHOAL_CO_ASSIGN(auto entries, co_await list_directory(client, directory_id_));
  for (const File& file : files_) {
    const Stage earliest_stage =
        file.index < files_at_start.size() ? files_at_start[file.index].acknowledged_stage : Stage::kAbsent;
    const bool has_temporary_name = entries.erase(get_temporary_location(file).name) > 0;
    const bool has_final_name = entries.erase(get_final_location(file).name) > 0;
    expect_true(!has_temporary_name || !has_final_name, "a listing shows both names of file-{}", file.index);
    Stage stage = earliest_stage == Stage::kAbsent ? Stage::kAbsent : Stage::kDeleted;
    if (has_temporary_name || has_final_name) stage = has_final_name ? Stage::kPublished : Stage::kTemporary;
    expect_true(
        earliest_stage <= stage && stage <= file.requested_stage,
        "a listing shows file-{} in stage {}, expected {} to {} (absent, temporary, published, deleted)",
        file.index, fmt::underlying(stage), fmt::underlying(earliest_stage),
        fmt::underlying(file.requested_stage));
  }
  if (!entries.empty()) fail_scenario("a listing shows {}, which was never created", entries.begin()->first);
  co_return {};
}

Task<Status> PublishWorkload::verify_all_files(Client& client) {
  for (const File& file : files_) SHOAL_CO_TRY(co_await verify_file(client, file));
  co_return co_await verify_listing(client);
}

}  // namespace shoal::simulation
