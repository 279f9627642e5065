#include "base/runtime/whole_file.h"
#include "base/settings/admin_settings.h"
#include "base/settings/client_settings.h"
#include "base/settings/settings_reader.h"
#include "base/settings/settings_writer.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace shoal {
namespace {

class SettingsFileTest : public ::testing::Test {
 protected:
  Result<ClientSettings> load_text(std::string_view text) {
    SHOAL_TRY(write_whole_file(path_, text));
    return load_client_settings(path_);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "file.toml";
};

TEST_F(SettingsFileTest, AcceptsBomAndCrlfAndResolvesPathsAgainstTheFile) {
  const auto settings =
      load_text("\xef\xbb\xbfservers = [\"a:1\", \"[::1]:2\"]\r\n# Comment.\r\ncredential = \"c.pem\"\r\n");
  ASSERT_THAT(settings, IsOk());
  EXPECT_EQ(*settings, (ClientSettings{{"a:1", "[::1]:2"}, directory_.get_path() / "c.pem", 5min}));
}

TEST_F(SettingsFileTest, ErrorsNameTheFileLineAndKey) {
  const std::string valid_text = "servers = ['a:1']\ncredential = 'c'\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "file.toml: servers: required key is missing"},
      {"\nserver = ['a:1']",
       "file.toml:2: server: unknown key; expected one of credential, request_timeout, servers"},
      {"servers = 'a:1'", "file.toml:1: servers: expected an array"},
      {"servers = []", "file.toml:1: servers: expected at least one address"},
      {"servers = [1]", "file.toml:1: servers: expected a \"HOST:PORT\" string"},
      {"servers = ['a']", "file.toml:1: servers: invalid address \"a\""},
      {"servers = ['a:1']\ncredential = ''", "file.toml:2: credential: expected a non-empty path"},
      {valid_text + "request_timeout = 30", "file.toml:3: request_timeout: expected a duration"},
      {valid_text + "request_timeout = '0s'", "file.toml:3: request_timeout: must be greater than 0"},
      {valid_text + "[cache]", "file.toml:3: cache: unknown key"},
      {valid_text + "credential = 'd'", "file.toml:3: "},
      {valid_text + "\xff\xfe", "file.toml:"},
  };
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(load_text(text), IsError(ErrorCode::kInvalidArgument, expected));
}

TEST_F(SettingsFileTest, RefusesMissingOversizedAndDeeplyNestedFiles) {
  EXPECT_THAT(load_client_settings(path_), IsError(ErrorCode::kNotFound, "file.toml"));
  EXPECT_THAT(load_text(std::string(kMiB, '#')), IsError(ErrorCode::kFileTooLarge, "file.toml"));
  EXPECT_THAT(load_text("a = " + std::string(100000, '[')),
              IsError(ErrorCode::kInvalidArgument, "file.toml"));
  std::string dotted_key;
  for (int depth = 0; depth < 130000; ++depth) dotted_key += "a.";
  EXPECT_THAT(load_text(dotted_key + "a = 1"), IsError(ErrorCode::kFileTooLarge, "more than 8192 '.'"));
  EXPECT_THAT(load_text(dotted_key.substr(0, 2 * 8192) + "a = 1"),
              IsError(ErrorCode::kInvalidArgument, "unknown key"));
}

TEST_F(SettingsFileTest, SavedSettingsLoadAfterTheDirectoryIsMoved) {
  const std::filesystem::path source = directory_.get_path() / "source";
  const std::filesystem::path destination = directory_.get_path() / "destination";
  std::filesystem::create_directory(source);
  const AdminSettings admin_settings{{"a:1", "b:2"}, {"c:3"}, "/etc/shoal/admin.pem"};
  ASSERT_THAT(save_admin_settings(source / "admin.toml", admin_settings), IsOk());
  ASSERT_THAT(save_client_settings(source / "client.toml", {{"a:1"}, source / "keys/c.pem", 90s}), IsOk());
  std::filesystem::rename(source, destination);
  EXPECT_EQ(*load_admin_settings(destination / "admin.toml"), admin_settings);
  EXPECT_EQ(*load_client_settings(destination / "client.toml"),
            (ClientSettings{{"a:1"}, destination / "keys/c.pem", 90s}));
}

TEST_F(SettingsFileTest, ScalarsRoundTripAndIntegersAreRangeChecked) {
  const std::string expected_name = "\"quoted\" 'é' \\ \n\t";
  SettingsWriter writer(path_);
  writer.write_string("name", expected_name);
  writer.write_boolean("is_enabled", true);
  writer.write_size("size", 48 * kMiB);
  writer.write_integer("count", 256);
  ASSERT_THAT(writer.save(), IsOk());

  SettingsReader reader = *SettingsReader::open(path_);
  std::string name;
  bool is_enabled = false;
  std::uint64_t size = 0;
  std::uint16_t count = 0;
  reader.read_string("name", name);
  reader.read_boolean("is_enabled", is_enabled);
  reader.read_size("size", size);
  reader.read_integer("count", count);
  EXPECT_THAT(reader.finish(), IsOk());
  EXPECT_EQ(std::tie(name, is_enabled, size, count), std::tuple(expected_name, true, 48 * kMiB, 256));

  std::uint8_t narrow_count = 0;
  reader.read_integer("count", narrow_count);
  EXPECT_THAT(reader.finish(),
              IsError(ErrorCode::kInvalidArgument, "file.toml:4: count: expected an integer from 0 to 255"));
}

}  // namespace
}  // namespace shoal
