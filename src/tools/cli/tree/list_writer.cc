#include "tools/cli/tree/list_writer.h"

#include "base/common/escape.h"

namespace shoal {
namespace {

Status write_output(const std::string& text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) return {};
  return make_error(ErrorCode::kIo, "cannot write to standard output: {}",
                    std::generic_category().message(errno));
}

}  // namespace

ListWriter::ListWriter(EpollEventLoop& loop, Format format, std::string_view list_name,
                       tree::Progress& progress)
    : format_(format), progress_(progress), write_permit_(loop, 1), threads_(loop) {
  if (is_json()) buffer_ = fmt::format(R"({{"{}":[)", list_name);
}

void ListWriter::add_path(std::string_view prefix, std::string_view path) {
  buffer_ += prefix;
  if (format_ == Format::kNulTerminated) {
    buffer_.append(path).push_back('\0');
  } else {
    buffer_.append(escape_name(path)).push_back('\n');
  }
}

void ListWriter::add_json(const Json& item) {
  buffer_ += std::exchange(has_items_, true) ? ",\n" : "\n";
  buffer_ += format_json(item);
}

Task<> ListWriter::flush_items() {
  if (buffer_.empty()) co_return;
  const Semaphore::Permit permit = co_await write_permit_.acquire_permit();
  const std::string text = std::exchange(buffer_, {});
  const auto write_text = [&text] { return write_output(text); };
  if (status_ && !text.empty()) status_ = co_await threads_.run_function(write_text);
  progress_.is_stopping |= !status_;
}

Task<Status> ListWriter::finish_list(Json summary) {
  if (is_json()) buffer_ += fmt::format("\n],{}\n", format_json(summary).substr(1));
  co_await flush_items();
  co_return status_;
}

CLI::Option* add_print0_option(CLI::App& command, bool& prints_nul) {
  return command.add_flag("--print0", prints_nul, "End each path with a NUL byte, and escape nothing")
      ->excludes("--json");
}

ListWriter::Format get_list_format(bool prints_json, bool prints_nul) {
  if (prints_json) return ListWriter::Format::kJson;
  return prints_nul ? ListWriter::Format::kNulTerminated : ListWriter::Format::kLines;
}

}  // namespace shoal
