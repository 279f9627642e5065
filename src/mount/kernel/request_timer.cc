#include "mount/kernel/request_timer.h"

#include <linux/fuse.h>

#include <cerrno>

namespace shoal {
namespace {

const absl::flat_hash_map<std::uint32_t, std::string_view>& get_operation_names() {
  static const absl::flat_hash_map<std::uint32_t, std::string_view> names{
      {FUSE_LOOKUP, "lookup"},     {FUSE_GETATTR, "getattr"},       {FUSE_SETATTR, "setattr"},
      {FUSE_READLINK, "readlink"}, {FUSE_SYMLINK, "symlink"},       {FUSE_MKNOD, "mknod"},
      {FUSE_MKDIR, "mkdir"},       {FUSE_UNLINK, "unlink"},         {FUSE_RMDIR, "rmdir"},
      {FUSE_RENAME, "rename"},     {FUSE_RENAME2, "rename2"},       {FUSE_LINK, "link"},
      {FUSE_OPEN, "open"},         {FUSE_CREATE, "create"},         {FUSE_READ, "read"},
      {FUSE_WRITE, "write"},       {FUSE_FSYNC, "fsync"},           {FUSE_FLUSH, "flush"},
      {FUSE_RELEASE, "release"},   {FUSE_FALLOCATE, "fallocate"},   {FUSE_LSEEK, "lseek"},
      {FUSE_STATFS, "statfs"},     {FUSE_ACCESS, "access"},         {FUSE_OPENDIR, "opendir"},
      {FUSE_READDIR, "readdir"},   {FUSE_RELEASEDIR, "releasedir"}, {FUSE_GETLK, "getlk"},
      {FUSE_SETLK, "setlk"},       {FUSE_SETLKW, "setlkw"},         {FUSE_GETXATTR, "getxattr"},
      {FUSE_SETXATTR, "setxattr"}, {FUSE_LISTXATTR, "listxattr"},   {FUSE_REMOVEXATTR, "removexattr"}};
  return names;
}

}  // namespace

void RequestTimer::record_request(std::uint64_t request_id, std::uint32_t opcode, MonotonicTime time) {
  if (get_operation_names().contains(opcode)) pending_requests_[request_id] = {opcode, time};
}

void RequestTimer::record_reply(std::uint64_t request_id, int error_number, MonotonicTime time) {
  const auto request = pending_requests_.extract(request_id);
  if (!request) return;
  latencies_[request.mapped().opcode].add_sample(time - request.mapped().start_time);
  if (error_number == EIO || error_number == ETIMEDOUT) ++failure_count_;
}

OperationLatencies RequestTimer::get_latencies() const {
  OperationLatencies latencies;
  for (const auto& [opcode, durations] : latencies_)
    latencies.emplace(get_operation_names().at(opcode), durations);
  return latencies;
}

}  // namespace shoal
