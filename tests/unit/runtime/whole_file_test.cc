#include "base/runtime/whole_file.h"

#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace shoal {
namespace {

TEST(WholeFileTest, ReplacesOrRefusesWithoutLeavingTemporaryFiles) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  ASSERT_THAT(write_whole_file(path, "first", 0600, ExistingFile::kRefuse), IsOk());
  ASSERT_THAT(write_whole_file(path, "second"), IsOk());
  EXPECT_THAT(write_whole_file(path, "third", 0600, ExistingFile::kRefuse),
              IsError(ErrorCode::kExists, path.string()));
  EXPECT_EQ(*read_whole_file(path, 6), "second");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
}

TEST(WholeFileTest, RefusesOversizedInputAndDirectories) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  ASSERT_THAT(write_whole_file(path, std::string(10001, 'a')), IsOk());
  EXPECT_THAT(read_whole_file(path, 10000), IsError(ErrorCode::kFileTooLarge, "larger than 10000 bytes"));
  EXPECT_EQ(read_whole_file(directory.get_path(), 10000).code(), ErrorCode::kIsDirectory);
}

}  // namespace
}  // namespace shoal
