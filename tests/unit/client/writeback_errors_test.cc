#include "client/data/writeback_errors.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

constexpr InodeId kInodeId = 7;

TEST(WritebackErrorsTest, EachOpenHandleReportsAnErrorOnce) {
  WritebackErrors errors;
  std::array cursors{errors.get_initial_cursor(kInodeId), errors.get_initial_cursor(kInodeId)};
  errors.record_error(kInodeId, ErrorCode::kNoSpace);
  for (WritebackErrors::Cursor& cursor : cursors) {
    EXPECT_TRUE(errors.find_error(kInodeId + 1, cursor));
    EXPECT_EQ(errors.find_error(kInodeId, cursor).code(), ErrorCode::kNoSpace);
    EXPECT_EQ(errors.take_error(kInodeId, cursor).code(), ErrorCode::kNoSpace);
    EXPECT_TRUE(errors.take_error(kInodeId, cursor));
  }
}

TEST(WritebackErrorsTest, AnErrorOutlivesTheLastHandleUntilItIsReported) {
  WritebackErrors errors;
  errors.record_error(kInodeId, ErrorCode::kIo);
  errors.remove_reported_error(kInodeId);
  EXPECT_EQ(errors.find_unreported_error().code(), ErrorCode::kIo);
  WritebackErrors::Cursor cursor = errors.get_initial_cursor(kInodeId);
  EXPECT_TRUE(errors.find_error(kInodeId, cursor));
  EXPECT_EQ(errors.take_error(kInodeId, cursor).code(), ErrorCode::kIo);
  EXPECT_TRUE(errors.find_error(kInodeId, errors.get_initial_cursor(kInodeId)));
  EXPECT_TRUE(errors.find_unreported_error());
}

TEST(WritebackErrorsTest, PublicationFailsUntilAReportOrATruncation) {
  WritebackErrors errors;
  errors.record_lost_stores(kInodeId, ErrorCode::kTimeout);
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_EQ(errors.check_publication(kInodeId).code(), ErrorCode::kIo);
  EXPECT_TRUE(errors.check_publication(kInodeId + 1));
  errors.record_emptied_file(kInodeId);
  EXPECT_TRUE(errors.check_publication(kInodeId));

  errors.record_lost_stores(kInodeId, ErrorCode::kTimeout);
  EXPECT_FALSE(errors.check_publication(kInodeId));
  WritebackErrors::Cursor cursor = errors.get_initial_cursor(kInodeId);
  EXPECT_FALSE(errors.take_error(kInodeId, cursor));
  EXPECT_TRUE(errors.check_publication(kInodeId));
}

}  // namespace
}  // namespace shoal
