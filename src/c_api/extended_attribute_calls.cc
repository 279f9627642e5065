// The exported functions on extended attributes. They make the checks that the kernel makes for a mount.
#include <linux/limits.h>
#include <sys/xattr.h>

#include "c_api/inode_target.h"
#include "posix/extended_attributes.h"

namespace shoal::c_api {
namespace {

Status check_name(const char* name) {
  SHOAL_TRY(check_not_null({{"name", name}}));
  if (const std::size_t length = std::strlen(name); length > XATTR_NAME_MAX) {
    return make_error(ErrorCode::kNameTooLong, "name has {} bytes; the limit is {}", length, XATTR_NAME_MAX);
  }
  const Status status = posix::check_attribute_name(name);
  return status
             ? Status()
             : Error{status.code(), R"(name must be that of an ACL, or "user." and at least one more byte)"};
}

// A `size` of 0 asks for the length.
ssize_t copy_result(const Result<std::string>& result, void* buffer, std::size_t size) {
  if (!result) return report_error(result.error());
  if (size != 0 && result->size() > size) {
    return report_error(ERANGE, fmt::format("the result has {} bytes, but size={}", result->size(), size));
  }
  result->copy(static_cast<char*>(buffer), size);
  return std::ssize(*result);
}

Result<std::string> get_value(const auto& target, const char* name, const void* buffer, std::size_t size) {
  SHOAL_TRY(target.check_arguments());
  SHOAL_TRY(check_name(name));
  SHOAL_TRY(check_buffer({"buffer", buffer}, size));
  return target.run_task([&](Volume& volume, Attributes& inode) {
    return posix::get_extended_attribute(volume.get_client(), volume.get_caller(), inode.inode_id, name);
  });
}

Result<std::string> list_names(const auto& target, const void* buffer, std::size_t size) {
  SHOAL_TRY(target.check_arguments());
  SHOAL_TRY(check_buffer({"buffer", buffer}, size));
  return target.run_task([&](Volume& volume, Attributes& inode) {
    return posix::list_extended_attributes(volume.get_client(), inode.inode_id);
  });
}

// Removes the attribute if `value` is absent.
Status change_value(const auto& target, const char* name, const std::optional<std::string>& value,
                    int flags) {
  SHOAL_TRY(target.check_arguments());
  SHOAL_TRY(check_name(name));
  return target.run_task([&](Volume& volume, Attributes& inode) {
    return posix::set_extended_attribute(volume.get_client(), volume.get_caller(),
                                         {.inode_id = inode.inode_id, .permissions = inode}, name, value,
                                         flags);
  });
}

Status set_value(const auto& target, const char* name, const void* value, std::size_t length, int flags) {
  SHOAL_TRY(check_buffer({"value", value}, length));
  if (length > XATTR_SIZE_MAX) {
    return make_error(ErrorCode::kNoSpace, "length={} exceeds {}", length, XATTR_SIZE_MAX);
  }
  if (flags != 0 && flags != XATTR_CREATE && flags != XATTR_REPLACE) {
    return make_error(ErrorCode::kInvalidArgument, "flags={:#x} is not 0, XATTR_CREATE or XATTR_REPLACE",
                      flags);
  }
  return change_value(target, name, std::string(std::string_view(static_cast<const char*>(value), length)),
                      flags);
}

}  // namespace

extern "C" ssize_t shoal_getxattr(shoal_client* client, const char* path, const char* name, void* buffer,
                                  size_t size) {
  return run_call(
      [&] { return copy_result(get_value(PathTarget{client, path}, name, buffer, size), buffer, size); });
}

extern "C" ssize_t shoal_fgetxattr(shoal_file* file, const char* name, void* buffer, size_t size) {
  return run_call(
      [&] { return copy_result(get_value(HandleTarget{file}, name, buffer, size), buffer, size); });
}

extern "C" ssize_t shoal_listxattr(shoal_client* client, const char* path, char* buffer, size_t size) {
  return run_call(
      [&] { return copy_result(list_names(PathTarget{client, path}, buffer, size), buffer, size); });
}

extern "C" ssize_t shoal_flistxattr(shoal_file* file, char* buffer, size_t size) {
  return run_call([&] { return copy_result(list_names(HandleTarget{file}, buffer, size), buffer, size); });
}

extern "C" int shoal_setxattr(shoal_client* client, const char* path, const char* name, const void* value,
                              size_t length, int flags) {
  return run_call([&] { return set_value(PathTarget{client, path}, name, value, length, flags); });
}

extern "C" int shoal_fsetxattr(shoal_file* file, const char* name, const void* value, size_t length,
                               int flags) {
  return run_call([&] { return set_value(HandleTarget{file}, name, value, length, flags); });
}

extern "C" int shoal_removexattr(shoal_client* client, const char* path, const char* name) {
  return run_call([&] { return change_value(PathTarget{client, path}, name, std::nullopt, XATTR_REPLACE); });
}

extern "C" int shoal_fremovexattr(shoal_file* file, const char* name) {
  return run_call([&] { return change_value(HandleTarget{file}, name, std::nullopt, XATTR_REPLACE); });
}

}  // namespace shoal::c_api
