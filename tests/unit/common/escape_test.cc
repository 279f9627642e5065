#include "base/common/escape.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace shoal {
namespace {

std::string unescape_name(const std::string& text) {
  std::string bytes;
  for (std::size_t index = 0; index < text.size(); index += text[index] == '\\' ? 4 : 1) {
    bytes += text[index] == '\\' ? static_cast<char>(std::stoi(text.substr(index + 2, 2), nullptr, 16))
                                 : text[index];
  }
  return bytes;
}

TEST(EscapeNameTest, KeepsPrintableUtf8) {
  EXPECT_EQ(escape_name(""), "");
  EXPECT_EQ(escape_name("sample 1.é漢🐟"), "sample 1.é漢🐟");
}

TEST(EscapeNameTest, EscapesControlCharactersAndBackslashes) {
  EXPECT_EQ(escape_name(std::string("a\n\0\\\x1b\x7f", 6)), R"(a\x0a\x00\x5c\x1b\x7f)");
  EXPECT_EQ(escape_name("\xc2\x9b"), R"(\xc2\x9b)");
}

TEST(EscapeNameTest, EscapesInvalidUtf8) {
  EXPECT_EQ(escape_name("\xff"), R"(\xff)");
  EXPECT_EQ(escape_name("\xe6\xbc"), R"(\xe6\xbc)");          // Truncated.
  EXPECT_EQ(escape_name("\xc0\xaf"), R"(\xc0\xaf)");          // Overlong.
  EXPECT_EQ(escape_name("\xed\xa0\x80"), R"(\xed\xa0\x80)");  // A surrogate.
}

TEST(EscapeNameTest, IsReversible) {
  EXPECT_TRUE(
      rc::check([](const std::string& bytes) { RC_ASSERT(unescape_name(escape_name(bytes)) == bytes); }));
}

}  // namespace
}  // namespace shoal
