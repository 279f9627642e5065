#include "tools/tree/file_comparison.h"

#include <map>

namespace shoal::tree {
namespace {

// The data of a file that has not been compared yet.
class DataCursor {
 public:
  explicit DataCursor(SourceFile& file) : reader_(file.reader.get()), extent_{0, file.content} {}

  // Afterwards, get_data is empty only at the end of the file.
  Task<Status> fill_buffer() {
    if (!get_data().empty() || reader_ == nullptr) co_return {};
    SHOAL_CO_ASSIGN(extent_, co_await reader_->read_extent());
    position_ = 0;
    if (extent_.content.empty()) reader_ = nullptr;
    co_return {};
  }

  [[nodiscard]] std::string_view get_data() const { return extent_.content.view().substr(position_); }
  [[nodiscard]] std::uint64_t get_offset() const {
    return get_data().empty() ? UINT64_MAX : extent_.offset + position_;
  }

  std::string_view consume_data(std::uint64_t max_length) {
    const std::string_view data = get_data().substr(0, max_length);
    position_ += data.size();
    return data;
  }

 private:
  ExtentReader* reader_;
  DataExtent extent_;
  std::size_t position_ = 0;
};

std::map<std::string, std::string> get_user_attributes(const Metadata& metadata) {
  std::map<std::string, std::string> attributes;
  for (const auto& [name, value] : metadata.extended_attributes) {
    if (name.starts_with("user.")) attributes.emplace(name, value);
  }
  return attributes;
}

bool has_equal_metadata(const ExistingFile& existing, const Metadata& source) {
  const Metadata& copy = existing.file.metadata;
  const Attributes& actual = copy.attributes;
  const Attributes& expected = source.attributes;
  if (existing.supports_owner && (actual.uid != expected.uid || actual.gid != expected.gid)) return false;
  if (S_ISLNK(expected.mode)) return copy.symlink_target == source.symlink_target;
  const std::uint32_t permissions =
      get_copied_permissions(expected, actual.uid, actual.gid) & ~(existing.supports_setgid ? 0 : S_ISGID);
  return (actual.mode & ALLPERMS) == permissions && actual.access_acl == expected.access_acl &&
         (!existing.supports_user_attributes || get_user_attributes(copy) == get_user_attributes(source));
}

}  // namespace

bool has_equal_status(const Attributes& existing, const Attributes& source) {
  return ((existing.mode ^ source.mode) & (S_ISLNK(source.mode) ? S_IFMT : S_IFMT | ACCESSPERMS)) == 0 &&
         existing.size == source.size && existing.modification_time == source.modification_time &&
         existing.device == source.device;
}

Task<Result<bool>> is_equal_file(ExistingFile& existing, SourceFile& source, const Progress& progress) {
  DataCursor first(existing.file);
  DataCursor second(source);
  bool is_equal = has_equal_metadata(existing, source.metadata);
  while (is_equal) {
    if (progress.is_stopping) co_return ErrorCode::kInterrupted;
    SHOAL_CO_TRY(co_await first.fill_buffer());
    SHOAL_CO_TRY(co_await second.fill_buffer());
    if (first.get_offset() > second.get_offset()) std::swap(first, second);
    if (first.get_data().empty()) break;
    if (const std::uint64_t hole_length = second.get_offset() - first.get_offset(); hole_length != 0) {
      is_equal = first.consume_data(hole_length).find_first_not_of('\0') == std::string_view::npos;
    } else {
      const std::size_t length = std::min(first.get_data().size(), second.get_data().size());
      is_equal = first.consume_data(length) == second.consume_data(length);
    }
  }
  co_return Result<bool>(is_equal);
}

std::vector<std::string> list_extra_user_attributes(const Metadata& copy, const Metadata& source) {
  const std::map<std::string, std::string> source_attributes = get_user_attributes(source);
  std::vector<std::string> names;
  for (const auto& [name, value] : get_user_attributes(copy)) {
    if (!source_attributes.contains(name)) names.push_back(name);
  }
  return names;
}

}  // namespace shoal::tree
