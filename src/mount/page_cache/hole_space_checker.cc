#include "mount/page_cache/hole_space_checker.h"

#include <algorithm>

#include "mount/procfs/address_space.h"
#include "protocol/placement.h"
#include "protocol/stripes.h"

namespace shoal {
namespace {

// A server measures its disk at this interval.
constexpr Duration kCheckInterval = 1s;
constexpr Duration kCheckTimeout = 2s;
// A repeated page fault holds the lock of its address space. If a writer waits for that lock, so does
// list_mappings, until the READ is answered.
constexpr Duration kAddressSpaceLockTimeout = 1s;

}  // namespace

Task<std::optional<pb::CheckHoleSpace>> HoleSpaceChecker::find_shortage(std::uint64_t offset, Bytes content,
                                                                        std::uint64_t hole_size) {
  if (hole_size == 0) co_return std::nullopt;
  pb::CheckHoleSpace check;
  check.set_inode_id(inode_id_);
  check.set_hole_size(hole_size);
  for (std::size_t position = 0; position < content.size(); position += kFileBlockSize) {
    const ChunkIndex chunk_index = get_chunk_index(offset + position);
    const SetId set_id = router_.find_owner(get_chunk_slot(inode_id_, chunk_index));
    if (router_.get_loop().now() < next_check_times_[set_id] ||
        content.view().substr(position, kFileBlockSize).find_first_not_of('\0') != std::string_view::npos)
      continue;
    check.set_chunk_index(chunk_index);
    if (co_await is_refused(check)) co_return check;
    next_check_times_[set_id] = router_.get_loop().now() + kCheckInterval;
  }
  co_return std::nullopt;
}

Task<Status> HoleSpaceChecker::admit_page_fault(pid_t thread_id, pb::CheckHoleSpace shortage) {
  const bool needs_space = co_await may_store(thread_id);
  if (!needs_space) co_return {};
  shortage.set_may_wait(true);
  co_return co_await send_check(std::move(shortage));
}

Task<Status> HoleSpaceChecker::send_check(pb::CheckHoleSpace check) {
  const Slot slot = get_chunk_slot(inode_id_, check.chunk_index());
  pb::SetRequest request;
  *request.mutable_check_hole_space() = std::move(check);
  const SetReply reply = co_await router_.call_slot(slot, std::move(request));
  co_return reply.get_status();
}

Task<bool> HoleSpaceChecker::is_refused(pb::CheckHoleSpace check) {
  std::optional<Status> status;
  Notifier finished(router_.get_loop());
  const auto run_check = [&]() -> Task<> {
    status = co_await send_check(check);
    finished.notify_all();
  };
  TaskScope scope;
  scope.spawn(run_check());
  if (!status) co_await finished.wait_for(kCheckTimeout);
  co_return status.value_or(Status()).code() == ErrorCode::kNoSpace;
}

// True if the thread's mappings are unknown.
Task<bool> HoleSpaceChecker::may_store(pid_t thread_id) {
  const FileId file_id(kernel_.get_mount_point().device, inode_id_);
  const std::function<int()> find_writable_mapping = [thread_id, file_id] {
    const std::vector<Mapping> mappings = list_mappings(thread_id);
    const auto allows_stores = [&](const Mapping& mapping) {
      return mapping.is_shared && mapping.is_writable && mapping.file_id == file_id;
    };
    return static_cast<int>(mappings.empty() || std::ranges::any_of(mappings, allows_stores));
  };
  const MonotonicTime deadline = router_.get_loop().now() + kAddressSpaceLockTimeout;
  const std::function<bool()> has_timed_out = [this, deadline] {
    return router_.get_loop().now() >= deadline;
  };
  const std::optional<int> result = co_await kernel_.call_until_blocked(find_writable_mapping, has_timed_out);
  co_return result != 0;
}

}  // namespace shoal
