// `shoal write-manual`, which the installation runs. --help does not list it.
#include "base/runtime/whole_file.h"
#include "tools/cli/command_line.h"
#include "tools/cli/commands.h"
#include "tools/cli/manual_pages.h"

namespace shoal {
namespace {

struct ManualOptions {
  std::filesystem::path output_directory;
  std::string date;
};

Status write_manual(const CLI::App& application, const ManualOptions& options) {
  for (const auto& [relative_path, source] : render_manual_pages(application, options.date)) {
    const std::filesystem::path path = options.output_directory / relative_path;
    std::filesystem::create_directories(path.parent_path());
    SHOAL_TRY(write_whole_file(path, source, 0644, ExistingFile::kReplace));
  }
  return {};
}

}  // namespace

void add_manual_command(CLI::App& application) {
  const auto options = std::make_shared<ManualOptions>();
  CLI::App& command = add_command(application, "write-manual", "Write the man pages",
                                  {"shoal write-manual --date \"$(date +%F)\" man"},
                                  [&application, options] { return write_manual(application, *options); });
  command.group("");
  command.add_option("DIR", options->output_directory, "Receives man1/ and man8/")->required();
  command.add_option("--date", options->date, "The date of the pages")->required()->type_name("YYYY-MM-DD");
}

}  // namespace shoal
