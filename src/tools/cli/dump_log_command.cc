// `shoal dump-log`: prints a file of log entries that a confirmation has dropped.
#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include "base/runtime/local_file.h"
#include "base/runtime/whole_file.h"
#include "proto/config.pb.h"
#include "proto/set_service.pb.h"
#include "proto/storage.pb.h"
#include "rpc/message_codec.h"
#include "tools/cli/command_line.h"
#include "tools/cli/commands.h"

namespace shoal {
namespace {

struct DumpOptions {
  std::filesystem::path path;
  std::filesystem::path output_directory;
};

template <typename Command>
Status print_command(const pb::DroppedEntry& entry) {
  SHOAL_ASSIGN(const Command command, decode_body<Command>(Bytes(entry.command())));
  fmt::print("{}", command.DebugString());
  return {};
}

Status dump_entry(const pb::DroppedEntry& entry, const std::filesystem::path& output_directory) {
  fmt::print("# group_id={} term={} index={}\n", entry.group_id(), entry.term(), entry.index());
  // The configuration store's group id is 64 random bits.
  const bool is_of_set = entry.group_id() <= UINT32_MAX;
  SHOAL_TRY(is_of_set ? print_command<pb::SetCommand>(entry) : print_command<pb::ConfigCommand>(entry));
  for (int payload_index = 0; payload_index < entry.payloads_size(); ++payload_index) {
    const std::string name = fmt::format("{}-{}.{}", entry.term(), entry.index(), payload_index);
    const std::string& payload = entry.payloads(payload_index);
    fmt::print("# payload={} size={}\n", name, payload.size());
    if (!output_directory.empty())
      SHOAL_TRY(write_whole_file(output_directory / name, payload, 0600, ExistingFile::kRefuse));
  }
  return {};
}

Status dump_log(const DumpOptions& options) {
  const FileDescriptor descriptor(::open(options.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor) return make_file_error("open", options.path);
  google::protobuf::io::FileInputStream stream(descriptor.get());
  for (std::uint64_t entry_count = 0;; ++entry_count) {
    pb::DroppedEntry entry;
    bool is_at_end = false;
    const bool is_parsed =
        google::protobuf::util::ParseDelimitedFromZeroCopyStream(&entry, &stream, &is_at_end);
    if (stream.GetErrno() != 0) return make_file_error("read", options.path, stream.GetErrno());
    if (is_at_end && entry_count > 0) return {};
    if (!is_parsed || entry.group_id() == 0 || entry.term() == 0 || entry.index() == 0) {
      return make_error(ErrorCode::kCorruption,
                        "{} is damaged, or is no file of dropped entries: valid_entry_count={}",
                        options.path.string(), entry_count);
    }
    SHOAL_TRY(dump_entry(entry, options.output_directory));
  }
}

}  // namespace

void add_dump_log_command(CLI::App& parent) {
  const auto options = std::make_shared<DumpOptions>();
  CLI::App& command =
      add_command(parent, "dump-log", "Print the changes that a server saved after confirm-disks",
                  {"shoal dump-log /srv/disk1/shoal/dropped-entries/4-7-1520 --output-directory ."},
                  [options] { return dump_log(*options); });
  command.add_option("file", options->path, "A file in dropped-entries/ of a data directory")
      ->required()
      ->type_name("FILE");
  command
      .add_option("--output-directory", options->output_directory,
                  "Write each change's file content to a new file here")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
}

}  // namespace shoal
