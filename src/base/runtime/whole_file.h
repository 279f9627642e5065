// Blocking access to small files outside a data directory, such as settings and credentials.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/common/result.h"

namespace shoal {

// Fails with kFileTooLarge if the file has more than `max_size` bytes.
Result<std::string> read_whole_file(const std::filesystem::path& path, std::size_t max_size);

enum class ExistingFile : std::uint8_t { kReplace, kRefuse };

// Atomic and durable: after a crash, `path` has either its previous content or all of `content`.
Status write_whole_file(const std::filesystem::path& path, std::string_view content, mode_t mode = 0644,
                        ExistingFile existing_file = ExistingFile::kReplace);

}  // namespace shoal
