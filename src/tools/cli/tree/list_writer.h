// Writes a list of any length to standard output. A reader that pauses delays the tasks that flush, but not
// the event loop, which must renew the pins of its listings.
#pragma once

#include "base/runtime/semaphore.h"
#include "tools/cli/command_line.h"
#include "tools/cli/output.h"
#include "tools/tree/host_threads.h"
#include "tools/tree/progress.h"

namespace shoal {

class ListWriter {
 public:
  enum class Format : std::uint8_t { kLines, kNulTerminated, kJson };

  // The JSON document is an object whose first member, `list_name`, is the list.
  ListWriter(EpollEventLoop& loop, Format format, std::string_view list_name, tree::Progress& progress);

  [[nodiscard]] bool is_json() const { return format_ == Format::kJson; }
  void add_path(std::string_view prefix, std::string_view path);
  void add_json(const Json& item);
  // A failure stops the walk of `progress`, and finish_list returns it. The tasks must not be cancelled.
  Task<> flush_items();
  // `summary` has the other members of the JSON document, at least one.
  Task<Status> finish_list(Json summary);

 private:
  Format format_;
  tree::Progress& progress_;
  std::string buffer_;
  bool has_items_ = false;
  Status status_;
  Semaphore write_permit_;
  tree::HostThreads threads_;
};

// Adds --print0 to a command that has --json.
CLI::Option* add_print0_option(CLI::App& command, bool& prints_nul);
ListWriter::Format get_list_format(bool prints_json, bool prints_nul);

}  // namespace shoal
