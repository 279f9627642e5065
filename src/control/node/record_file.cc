#include "control/node/record_file.h"

#include <algorithm>

#include "control/node/checksummed_record.h"

namespace shoal {
namespace {

constexpr std::uint64_t kMaxSize = 32 * kMiB;

}  // namespace

Status read_record_file(Disk& disk, const std::string& path, std::uint32_t format_version,
                        google::protobuf::MessageLite& content) {
  SHOAL_ASSIGN(const std::shared_ptr<File> file, disk.open_file(path, {}));
  SHOAL_ASSIGN(const std::uint64_t size, file->get_size());
  std::string record(std::min(size, kMaxSize), '\0');
  SHOAL_TRY(file->read(0, record));
  return decode_record(record, format_version, content);
}

Status write_record_file(Disk& disk, const std::string& path, std::uint32_t format_version,
                         const google::protobuf::MessageLite& content) {
  const std::string temporary_path = path + ".tmp";
  SHOAL_ASSIGN(const std::shared_ptr<File> file, disk.open_file(temporary_path, {.create = true}));
  SHOAL_TRY(file->truncate(0));
  SHOAL_TRY(file->write(0, encode_record(content, format_version)));
  SHOAL_TRY(file->sync());
  SHOAL_TRY(disk.rename_file(temporary_path, path));
  return disk.sync_directory(".");
}

}  // namespace shoal
