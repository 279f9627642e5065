#include "tools/cli/manual_pages.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "mount/mount_options.h"
#include "tools/cli/command_line.h"

namespace shoal {
namespace {

std::string escape_text(const std::string& text) {
  return absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"'", "\\(aq"}, {"`", "\\(ga"}});
}

class ManualPage {
 public:
  ManualPage(const CLI::App& application, const std::string& name, int section, const std::string& summary,
             std::string_view date)
      : source_(fmt::format(".TH {} {} {} \"{}\" ShoalFS\n.nh\n.ad l\n", absl::AsciiStrToUpper(name), section,
                            date, application.version())) {
    add_heading("NAME");
    source_ += fmt::format("{} \\- {}\n", escape_text(name), escape_text(summary));
  }

  void add_heading(std::string_view heading) { source_ += fmt::format(".SH {}\n", heading); }
  void add_paragraph(const std::string& text) { source_ += fmt::format(".PP\n\\&{}\n", escape_text(text)); }
  void add_item(const std::string& term, const std::string& text) {
    source_ += fmt::format(".TP\n\\fB{}\\fR\n\\&{}\n", escape_text(term),
                           absl::StrReplaceAll(escape_text(text), {{"\n", "\n.br\n\\&"}}));
  }
  void add_examples(const std::string& lines) {
    add_heading("EXAMPLES");
    source_ += fmt::format(".EX\n{}\n.EE\n", escape_text(lines));
  }

  [[nodiscard]] const std::string& get_source() const { return source_; }

 private:
  std::string source_;
};

std::string get_page_name(const CLI::App& command) {
  return absl::StrReplaceAll(get_command_path(command), {{" ", "-"}});
}

std::vector<const CLI::App*> list_subcommands(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* subcommand) {
    return !subcommand->get_group().empty() && !subcommand->get_name().empty();
  });
}

// Returns "-o, --options TEXT".
std::string format_option(const CLI::Option& option) {
  if (option.get_positional()) return option.get_name();
  const std::string names = absl::StrReplaceAll(option.get_name(false, /*all_options=*/true), {{",", ", "}});
  return option.get_items_expected_max() == 0 ? names : names + " " + option.get_type_name();
}

std::string describe_option(const CLI::Option& option) {
  std::string text = std::string(absl::StripTrailingAsciiWhitespace(option.get_description())) + ".";
  if (option.get_required()) text += " Required.";
  if (!option.get_envname().empty()) text += fmt::format(" Environment variable: {}.", option.get_envname());
  if (option.get_items_expected_max() > 0 && !option.get_required() && !option.get_default_str().empty()) {
    text += fmt::format(" Default: {}.", option.get_default_str());
  }
  return text;
}

void add_options(const CLI::App& command, ManualPage& page) {
  for (const CLI::Option* option : command.get_options()) {
    const bool is_repeated_help = command.get_name().empty() && option == command.get_help_ptr();
    if (!is_repeated_help) page.add_item(format_option(*option), describe_option(*option));
  }
  // An option group is a subcommand without a name.
  for (const CLI::App* group :
       command.get_subcommands([](const CLI::App* item) { return item->get_name().empty(); })) {
    page.add_heading(absl::AsciiStrToUpper(group->get_group()));
    add_options(*group, page);
  }
}

void add_value_syntax(ManualPage& page) {
  const bool has_size = page.get_source().find("SIZE") != std::string::npos;
  const bool has_duration = page.get_source().find("DURATION") != std::string::npos;
  if (!has_size && !has_duration) return;
  page.add_heading("VALUES");
  page.add_item("SIZE",
                "A byte count, or a number and a unit: 4096, 1G, 1.5TiB, 16TB. K, M, G, T, P and E are "
                "powers of 1024, alone or with iB. With B they are powers of 1000.");
  page.add_item("DURATION",
                "Numbers with the units w, d, h, m, s, ms, us or ns, the largest first: 30s, 1.5h, 1h30m.");
}

void add_common_sections(ManualPage& page) {
  add_value_syntax(page);
  page.add_heading("EXIT STATUS");
  page.add_item("0", "Success.");
  page.add_item(std::to_string(kFailureExitCode), "Failure. Standard error names the cause.");
  page.add_item(std::to_string(kUsageExitCode),
                "Invalid arguments, or an invalid configuration of a server.");
  page.add_heading("SEE ALSO");
  page.add_paragraph("shoal(1), mount.shoal(8), and the manual in /usr/share/doc/shoalfs/");
}

void add_command_pages(const CLI::App& application, const CLI::App& command, std::string_view date,
                       std::map<std::string, std::string>& pages) {
  ManualPage page(application, get_page_name(command), 1, command.get_description(), date);
  CLI::Formatter formatter;
  formatter.label("Usage", "");
  page.add_heading("SYNOPSIS");
  page.add_paragraph(std::string(
      absl::StripAsciiWhitespace(formatter.make_usage(&command, get_command_path(command)).substr(1))));
  if (!list_subcommands(command).empty()) page.add_heading("COMMANDS");
  for (const CLI::App* subcommand : list_subcommands(command)) {
    page.add_item(get_page_name(*subcommand) + "(1)", subcommand->get_description());
    add_command_pages(application, *subcommand, date, pages);
  }
  page.add_heading("OPTIONS");
  add_options(command, page);
  page.add_examples(get_examples(command));
  add_common_sections(page);
  pages[fmt::format("man1/{}.1", get_page_name(command))] = page.get_source();
}

std::string render_mount_helper_page(const CLI::App& application, std::string_view date) {
  ManualPage page(application, "mount.shoal", 8, "Mount a ShoalFS volume", date);
  page.add_heading("SYNOPSIS");
  page.add_paragraph("mount -t shoal [-o OPTIONS] CLIENT_TOML MOUNTPOINT");
  page.add_heading("DESCRIPTION");
  page.add_paragraph(
      "The helper that mount(8) runs for the type shoal. CLIENT_TOML names the servers and the "
      "credential. It exits with 32 if the mount fails.");
  page.add_heading("OPTIONS");
  for (const auto& [names, description] : describe_mount_options()) page.add_item(names, description);
  add_value_syntax(page);
  page.add_examples(
      "mount -t shoal -o allow_other /etc/shoal/client.toml /mnt/shoal\n# In /etc/fstab:\n"
      "/etc/shoal/client.toml /mnt/shoal shoal _netdev,nofail,allow_other 0 0");
  page.add_heading("SEE ALSO");
  page.add_paragraph("shoal-mount(1), fstab(5), mount(8), and /usr/share/doc/shoalfs/mount.md");
  return page.get_source();
}

}  // namespace

std::map<std::string, std::string> render_manual_pages(const CLI::App& application, std::string_view date) {
  std::map<std::string, std::string> pages{
      {"man8/mount.shoal.8", render_mount_helper_page(application, date)}};
  add_command_pages(application, application, date, pages);
  return pages;
}

}  // namespace shoal
