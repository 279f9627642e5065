#include "base/common/error.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace shoal {
namespace {

struct ErrnoMapping {
  ErrorCode code;
  int error_number;
};

constexpr auto kErrnoMappings = std::to_array<ErrnoMapping>({
    {ErrorCode::kOk, 0},
    {ErrorCode::kNotFound, ENOENT},
    {ErrorCode::kExists, EEXIST},
    {ErrorCode::kNotDirectory, ENOTDIR},
    {ErrorCode::kIsDirectory, EISDIR},
    {ErrorCode::kNotEmpty, ENOTEMPTY},
    {ErrorCode::kInvalidArgument, EINVAL},
    {ErrorCode::kNameTooLong, ENAMETOOLONG},
    {ErrorCode::kNoSpace, ENOSPC},
    {ErrorCode::kFileTooLarge, EFBIG},
    {ErrorCode::kTooManyLinks, EMLINK},
    {ErrorCode::kAccessDenied, EACCES},
    {ErrorCode::kNotPermitted, EPERM},
    {ErrorCode::kReadOnly, EROFS},
    {ErrorCode::kStaleHandle, ESTALE},
    {ErrorCode::kNoAttribute, ENODATA},
    {ErrorCode::kUnsupported, EOPNOTSUPP},
    {ErrorCode::kWouldBlock, EAGAIN},
    {ErrorCode::kIo, EIO},
    {ErrorCode::kTimeout, ETIMEDOUT},
    {ErrorCode::kOutOfRange, ENXIO},
    {ErrorCode::kInterrupted, EINTR},
    {ErrorCode::kTooManyLocks, ENOLCK},
    {ErrorCode::kSymlinkLoop, ELOOP},
    {ErrorCode::kBadHandle, EBADF},
    {ErrorCode::kBusy, EBUSY},
    {ErrorCode::kTextBusy, ETXTBSY},
    {ErrorCode::kEvicted, ESHUTDOWN},
    {ErrorCode::kCrossProject, EXDEV},
    {ErrorCode::kQuotaExceeded, EDQUOT},
});

}  // namespace

std::string Error::to_string() const {
  if (!message.empty()) return message;
  if (code == ErrorCode::kNotLeader) return "the server is not the leader";
  if (code == ErrorCode::kUnavailable) return "the server is unavailable";
  const std::string description = std::generic_category().message(to_errno(code));
  // Many codes map to EIO.
  return to_errno(code) == EIO ? fmt::format("{} (code {})", description, static_cast<int>(code))
                               : description;
}

Error make_system_error(int error_number, std::string_view context) {
  const auto* mapping = std::ranges::find(kErrnoMappings, error_number, &ErrnoMapping::error_number);
  return make_error(mapping == kErrnoMappings.end() ? ErrorCode::kIo : mapping->code, "{}: {}", context,
                    std::generic_category().message(error_number));
}

int to_errno(ErrorCode code) {
  const auto* mapping = std::ranges::find(kErrnoMappings, code, &ErrnoMapping::code);
  return mapping == kErrnoMappings.end() ? EIO : mapping->error_number;
}

}  // namespace shoal
