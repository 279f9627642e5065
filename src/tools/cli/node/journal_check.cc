#include "tools/cli/node/journal_check.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#include "base/common/escape.h"
#include "base/runtime/local_file.h"
#include "base/runtime/whole_file.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

constexpr std::array kStackedFileSystemTypes{OVERLAYFS_SUPER_MAGIC, ECRYPTFS_SUPER_MAGIC, FUSE_SUPER_MAGIC};

Result<bool> has_ext4_journal(dev_t device) {
  const fs::path link = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  std::error_code error;
  const fs::path device_name = fs::read_symlink(link, error).filename();
  if (error) return make_file_error("read link", link, error.value());
  SHOAL_ASSIGN(const std::string task, read_whole_file("/sys/fs/ext4" / device_name / "journal_task", kMiB));
  return !task.starts_with("<none>");
}

Status require_journal(const fs::path& data_directory) {
  struct statfs file_system{};
  struct stat attributes{};
  if (::statfs(data_directory.c_str(), &file_system) != 0 || ::stat(data_directory.c_str(), &attributes) != 0)
    return make_file_error("stat", data_directory);
  if (std::ranges::count(kStackedFileSystemTypes, file_system.f_type) > 0) {
    return make_error(ErrorCode::kUnsupported,
                      "data_directory={} is on overlayfs, eCryptfs or FUSE, so the journal of the underlying "
                      "file system cannot be checked. Mount XFS or ext4 there; in a container, use a volume",
                      escape_name(data_directory.native()));
  }
  if (file_system.f_type != EXT4_SUPER_MAGIC) return {};
  const Result<bool> has_journal = has_ext4_journal(attributes.st_dev);
  if (!has_journal) {
    return make_error(has_journal.code(), "cannot check that the ext4 of data_directory={} has a journal: {}",
                      escape_name(data_directory.native()), has_journal.error().to_string());
  }
  if (*has_journal) return {};
  return make_error(
      ErrorCode::kUnsupported,
      "data_directory={} is on ext4 without a journal, where a power loss can destroy synced data. "
      "Unmount it and run `tune2fs -O has_journal DEVICE`, which keeps its files, or use XFS",
      escape_name(data_directory.native()));
}

}  // namespace

Status check_file_system_journal(const fs::path& data_directory) {
  Status status = require_journal(data_directory);
  const char* const value = std::getenv(kTestClusterVariable);
  if (status || value == nullptr || std::string_view(value) != "1") return status;
  spdlog::info("continuing because {}=1: {}", kTestClusterVariable, status.error().to_string());
  return {};
}

}  // namespace shoal
