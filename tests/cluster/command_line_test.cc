// Help, bad arguments and bad files. No test here leaves a server running.
#include <fstream>
#include <regex>

#include "base/common/units.h"
#include "base/runtime/whole_file.h"
#include "cluster/command_runner.h"
#include "support/temporary_directory.h"

namespace shoal {
namespace {

class CommandLineTest : public testing::Test {
 protected:
  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() / name; }

  [[nodiscard]] std::string write_file(const std::string& name, const std::string& content) const {
    std::ofstream(get_path(name)) << content;
    return get_path(name);
  }

  [[nodiscard]] CommandResult issue_credential(const std::string& role) const {
    if (!std::filesystem::exists(get_path("authority.pem"))) {
      EXPECT_THAT(run_shoal({"credentials", "create-authority", get_path("authority.pem")}), Succeeds());
    }
    return run_shoal({"credentials", "issue", "--authority", get_path("authority.pem"), "--role", role,
                      get_path(role + ".pem")});
  }

  // The file has every required key. Its credential does not exist unless the test issues it.
  [[nodiscard]] CommandResult run_node(const std::string& command, std::vector<std::string> options,
                                       const std::string& extra_lines = "") const {
    const std::string content =
        "\xef\xbb\xbflisten = \"127.0.0.1:20001\"\r\nconfig_servers = [\"127.0.0.1:20002\"]\r\n"
        "data_directory = \"data\"\r\ncredential = \"server.pem\"\r\n";
    options.insert(options.begin(), {command, "--config", write_file("node.toml", content + extra_lines)});
    return run_shoal(options);
  }

 private:
  TemporaryDirectory directory_;
};

// Returns the help of `command` and of all commands below it, by their names joined with `separator`.
std::map<std::string, std::string> collect_help(std::vector<std::string> command,
                                                std::string_view separator) {
  std::string name = "shoal";
  for (const std::string& word : command) name.append(separator).append(word);
  command.emplace_back("--help");
  const std::string help = run_shoal(command).output;
  std::map<std::string, std::string> help_by_name{{name, help}};
  const std::size_t position = help.find("Subcommands:");
  if (position == std::string::npos) return help_by_name;
  const std::string list = help.substr(position, help.find("Examples:") - position);
  const std::regex name_pattern("\n  ([a-z-]+) ");
  for (auto match = std::sregex_iterator(list.begin(), list.end(), name_pattern);
       match != std::sregex_iterator(); ++match) {
    command.back() = (*match)[1];
    help_by_name.merge(collect_help(command, separator));
  }
  return help_by_name;
}

TEST_F(CommandLineTest, EveryCommandHasExamples) {
  const auto help_by_name = collect_help({}, " ");
  EXPECT_GE(help_by_name.size(), 28);
  for (const auto& [name, help] : help_by_name) EXPECT_THAT(help, testing::HasSubstr("Examples:\n  " + name));
}

TEST_F(CommandLineTest, ManPagesListEveryCommandAndOption) {
  ASSERT_THAT(run_shoal({"write-manual", "--date", "2000-01-01", get_path("man")}), Succeeds());
  const auto read_page = [this](const std::string& relative_path) {
    const Result<std::string> source = read_whole_file(get_path("man/" + relative_path), kMiB);
    return source ? std::regex_replace(*source, std::regex(R"(\\-)"), "-") : source.error().to_string();
  };
  const std::regex option_pattern("--[a-z-]+");
  for (const auto& [name, help] : collect_help({}, "-")) {
    const std::string page = read_page("man1/" + name + ".1");
    for (auto match = std::sregex_iterator(help.begin(), help.end(), option_pattern);
         match != std::sregex_iterator(); ++match) {
      EXPECT_THAT(page, testing::HasSubstr(match->str())) << name;
    }
  }
  EXPECT_THAT(read_page("man8/mount.shoal.8"), testing::HasSubstr("connect_timeout=DURATION"));
}

TEST_F(CommandLineTest, RejectsBadUsage) {
  EXPECT_THAT(run_shoal({}), FailsWith(2, "subcommand"));
  EXPECT_THAT(run_shoal({"stauts"}), FailsWith(2, "stauts"));
  EXPECT_THAT(run_shoal({"cluster", "start"}), FailsWith(2, "start"));
  EXPECT_THAT(run_shoal({"status"}), FailsWith(2, "--config"));
  EXPECT_THAT(run_shoal({"rebalance", "limit", "fast", "--config", "admin.toml"}), FailsWith(2, "fast"));
  EXPECT_THAT(run_shoal({"drain-set", "one", "--config", "admin.toml"}), FailsWith(2, "one"));
}

TEST_F(CommandLineTest, BadClusterOptionsCreateNothing) {
  const std::string path = get_path("cluster");
  for (const char* count : {"2", "0", "-3", "many", "100000"}) {
    EXPECT_THAT(run_shoal({"cluster", "up", path, "--servers", count}), FailsWith(2, "--servers"));
  }
  EXPECT_THAT(run_shoal({"cluster", "up", path, "--servers", "4", "--spares", "2"}),
              FailsWith(1, "--spares 2"));
  EXPECT_THAT(run_shoal({"cluster", "up", path, "--memory", "1MiB"}), FailsWith(1, "minimum"));
  EXPECT_THAT(run_shoal({"cluster", "up", path, "--always-wide", "--widening-threshold", "5"}),
              FailsWith(2, "excludes"));
  EXPECT_THAT(run_shoal({"cluster", "grow", path, "--servers", "3"}), FailsWith(1, path));
  EXPECT_THAT(run_shoal({"cluster", "down", path}), FailsWith(1, path));
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(CommandLineTest, ClusterUpOverwritesNoFile) {
  const std::string file_path = write_file("admin.toml", "other content");
  EXPECT_THAT(run_shoal({"cluster", "up", file_path}), FailsWith(1, file_path));
  EXPECT_THAT(run_shoal({"cluster", "up", get_path("")}), FailsWith(1, "contains admin.toml"));
  EXPECT_THAT(run_shoal({"cluster", "down", get_path("")}), FailsWith(1, "not a local cluster"));
  EXPECT_THAT(run_shoal({"cluster", "up", ""}), FailsWith(2, "DIR"));
}

TEST_F(CommandLineTest, ServerReadsAFileWithBomAndCrlfAndOptionsOverrideIt) {
  EXPECT_THAT(run_node("server", {}), FailsWith(2, get_path("server.pem")));
  EXPECT_THAT(run_node("server", {"--credential", get_path("other.pem")}),
              FailsWith(2, get_path("other.pem")));
}

TEST_F(CommandLineTest, ServerNamesABadSetting) {
  EXPECT_THAT(run_shoal({"server"}), FailsWith(2, "--listen"));
  EXPECT_THAT(run_shoal({"server", "--config", get_path("absent.toml")}), FailsWith(2, "absent.toml"));
  EXPECT_THAT(run_node("server", {}, "memroy = \"1GiB\"\n"), FailsWith(2, "memroy"));
  EXPECT_THAT(run_node("server", {}, "replacement_delay = \"1s\"\n"), FailsWith(2, "replacement_delay"));
  EXPECT_THAT(run_node("server", {}, "memory = 1000\n"), FailsWith(2, "minimum"));
  EXPECT_THAT(run_node("server", {}, "capacity = 500\n"), FailsWith(2, "capacity=500"));
  EXPECT_THAT(run_node("server", {"--listen", "0.0.0.0:20001"}), FailsWith(2, "advertise"));
  EXPECT_THAT(run_node("server", {"--config-servers", "no-port"}), FailsWith(2, "no-port"));
  EXPECT_THAT(run_node("server", {"--log-level", "loud"}), FailsWith(2, "loud"));
  EXPECT_THAT(run_node("config-server", {}), FailsWith(2, "must include this server's address"));
}

TEST_F(CommandLineTest, SizesAndDurationsHaveOneSyntaxInOptionsFilesAndMountOptions) {
  EXPECT_THAT(run_node("server", {"--memory", "1.5M"}), FailsWith(2, "memory=1536KiB"));
  EXPECT_THAT(run_node("server", {}, "capacity = \"16kB\"\n"), FailsWith(2, "capacity=16000B"));
  EXPECT_THAT(run_node("server", {}, "scrub_interval = \"1ms500us\"\n"),
              FailsWith(2, "scrub_interval=1500us"));
  EXPECT_THAT(run_node("server", {"--capacity", "20EB"}), FailsWith(2, "maximum of 1EiB"));
  EXPECT_THAT(run_shoal({"bench", "publish", "--duration", "30m1h"}),
              FailsWith(2, "each unit must be smaller"));
  EXPECT_THAT(run_shoal({"mount", "-o", "connect_timeout=30m1h", get_path("")}),
              FailsWith(1, "each unit must be smaller"));
}

TEST_F(CommandLineTest, UnusableFilesAndAddressesExitWithTheCodeThatPreventsARestart) {
  ASSERT_THAT(issue_credential("server"), Succeeds());
  const std::string file_path = write_file("text", "not a credential");
  for (const char* command : {"server", "config-server"}) {
    const auto run_with = [&](const std::string& option, const std::string& value) {
      return run_node(
          command, {"--config-servers", "127.0.0.1:20001", "--advertise", "127.0.0.1:20001", option, value});
    };
    EXPECT_THAT(run_with("--credential", file_path), FailsWith(2, file_path));
    EXPECT_THAT(run_with("--credential", get_path("")), FailsWith(2, "directory"));
    EXPECT_THAT(run_with("--credential", get_path("authority.pem")), FailsWith(2, "authority.pem"));
    EXPECT_THAT(run_with("--data-directory", file_path), FailsWith(2, file_path));
    EXPECT_THAT(run_with("--data-directory", file_path + "/data"), FailsWith(2, file_path));
    EXPECT_THAT(run_with("--pid-file", get_path("absent/pid")), FailsWith(2, "absent/pid"));
    EXPECT_THAT(run_with("--listen", "20001"), FailsWith(2, "listen: "));
    EXPECT_THAT(run_with("--metrics-address", "9101"), FailsWith(2, "metrics_address: "));
    EXPECT_THAT(run_with("--metrics-address", "127.0.0.1:20001"), FailsWith(2, "has the port of listen"));
  }
  EXPECT_FALSE(std::filesystem::exists(get_path("data")));
}

TEST_F(CommandLineTest, CommandsRefuseACredentialOfAnotherRole) {
  ASSERT_THAT(issue_credential("client"), Succeeds());
  EXPECT_THAT(run_node("server", {"--credential", get_path("client.pem")}),
              FailsWith(2, "needs the role server"));
  const std::string path =
      write_file("admin.toml", "config_servers = [\"127.0.0.1:20002\"]\ncredential = \"client.pem\"\n");
  EXPECT_THAT(run_shoal({"status", "--config", path}), FailsWith(1, "needs the role administrator"));
}

TEST_F(CommandLineTest, AdminCommandsNameABadFile) {
  EXPECT_THAT(run_shoal({"fsck", "--config", get_path("absent.toml")}), FailsWith(1, "absent.toml"));
  EXPECT_THAT(run_shoal({"fsck", "--config", get_path("")}), FailsWith(1, "directory"));
  EXPECT_THAT(run_shoal({"fsck", "--config", write_file("empty.toml", "")}), FailsWith(1, "config_servers"));
  EXPECT_THAT(run_shoal({"fsck", "--config", write_file("binary.toml", std::string(100, '\xff'))}),
              FailsWith(1, "binary.toml"));
}

TEST_F(CommandLineTest, CredentialsAreNeverOverwritten) {
  ASSERT_THAT(issue_credential("server"), Succeeds());
  EXPECT_THAT(issue_credential("server"), FailsWith(1, "exists"));
  EXPECT_THAT(issue_credential("owner"), FailsWith(1, "owner"));
  EXPECT_THAT(run_shoal({"credentials", "create-authority", get_path("authority.pem")}),
              FailsWith(1, "exists"));
}

}  // namespace
}  // namespace shoal
