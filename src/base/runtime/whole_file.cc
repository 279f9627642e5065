#include "base/runtime/whole_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/common/escape.h"
#include "base/runtime/local_file.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

Status write_content(FileDescriptor descriptor, const fs::path& path, std::string_view content, mode_t mode) {
  if (::fchmod(descriptor.get(), mode) < 0) return make_file_error("chmod", path);
  LocalFile file(std::move(descriptor), path);
  SHOAL_TRY(file.write(0, content));
  return file.sync();
}

Status install_file(const std::string& temporary_path, const fs::path& path, ExistingFile existing_file) {
  const auto install = existing_file == ExistingFile::kReplace ? ::rename : ::link;
  if (install(temporary_path.c_str(), path.c_str()) < 0) return make_file_error("create", path);
  return {};
}

}  // namespace

Result<std::string> read_whole_file(const fs::path& path, std::size_t max_size) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor) return make_file_error("open", path);
  std::string content;
  std::array<char, kDiskBlockSize> buffer{};
  while (content.size() <= max_size) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor.get(), buffer.data(), buffer.size()));
    if (size < 0) return make_file_error("read", path);
    if (size == 0) return content;
    content.append(buffer.data(), size);
  }
  return make_error(ErrorCode::kFileTooLarge, "{} is larger than {} bytes", escape_name(path.native()),
                    max_size);
}

Status write_whole_file(const fs::path& path, std::string_view content, mode_t mode,
                        ExistingFile existing_file) {
  std::string temporary_path = path.native() + ".XXXXXX";
  FileDescriptor descriptor(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!descriptor) return make_file_error("create", path);
  Status status = write_content(std::move(descriptor), path, content, mode);
  if (status) status = install_file(temporary_path, path, existing_file);
  if (!status || existing_file == ExistingFile::kRefuse) ::unlink(temporary_path.c_str());
  SHOAL_TRY(status);
  return sync_local_directory(fs::absolute(path).parent_path());
}

}  // namespace shoal
