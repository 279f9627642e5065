#include "tools/bench/project_inputs.h"

namespace shoal::bench {
namespace {

constexpr std::uint64_t kMinInputSize = 4 * kKiB;

}  // namespace

GeneratedFile describe_input(const FileSet& files, std::size_t directory_index) {
  // The sizes differ, so that a stat of another project's input is a wrong answer.
  return {.directory = &files.get_input_directory(directory_index),
          .name = "reference.dat",
          .content = {.key = directory_index, .size = kMinInputSize + directory_index % kMinInputSize}};
}

Task<Status> prepare_input(FileSystem& client, const FileSet& files, std::size_t directory_index) {
  GeneratedFile input = describe_input(files, directory_index);
  const Status status = co_await check_content(client, input);
  if (status.code() != ErrorCode::kNotFound) co_return status;
  input.temporary_name =
      make_temporary_name(TemporaryNamePattern::kRandom, input.name, files.get_options().seed);
  co_return co_await publish_file(client, input);
}

}  // namespace shoal::bench
