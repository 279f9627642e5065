#include "base/common/result.h"

#include <cerrno>
#include <memory>

#include "support/result_matchers.h"

namespace shoal {
namespace {

Result<int> dereference(Status precondition, Result<std::unique_ptr<int>> input) {
  SHOAL_TRY(precondition);
  SHOAL_ASSIGN(const std::unique_ptr<int> pointer, std::move(input));
  return *pointer;
}

TEST(ResultTest, MacrosPropagateTheFirstError) {
  EXPECT_EQ(*dereference({}, std::make_unique<int>(7)), 7);
  EXPECT_EQ(dereference({}, ErrorCode::kNotFound).code(), ErrorCode::kNotFound);
  EXPECT_THAT(dereference(make_error(ErrorCode::kIo, "offset={}", 3), ErrorCode::kNotFound),
              IsError(ErrorCode::kIo, "offset=3"));
}

TEST(ResultDeathTest, AccessToAnErrorAborts) {
  EXPECT_DEATH(*Result<int>(make_error(ErrorCode::kIo, "disk failed")), "disk failed");
}

TEST(ErrorTest, MapsErrnoInBothDirections) {
  for (const int error_number : {ENOENT, EEXIST, ENOTEMPTY, ENOSPC, EACCES, ESTALE, EIO, EXDEV, EDQUOT}) {
    EXPECT_EQ(to_errno(make_system_error(error_number, "open").code), error_number);
  }
  EXPECT_EQ(make_system_error(ENOENT, "open a").message, "open a: No such file or directory");
  EXPECT_EQ(make_system_error(ENOTTY, "ioctl").code, ErrorCode::kIo);
  EXPECT_EQ(to_errno(ErrorCode::kNotLeader), EIO);
}

}  // namespace
}  // namespace shoal
