#include "base/runtime/synced_writer.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cerrno>

#include "base/runtime/local_file.h"
#include "base/common/prototype_option.h"
#include "base/common/prototype_trace.h"

namespace shoal {
namespace {

// After a slower write, the saved wakeups would be a small part of the next one.
constexpr Duration kMaxSpinningWriteDuration = 800us;

}  // namespace

Result<std::unique_ptr<SyncedWriter>> SyncedWriter::create(EpollEventLoop& loop) {
  std::unique_ptr<SyncedWriter> writer(new SyncedWriter(loop));
  writer->completion_event_ = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
  if (!writer->completion_event_) return make_system_error(errno, "eventfd");
  if (::syscall(SYS_io_setup, 1, &writer->context_) < 0)
    return make_system_error(errno, "io_setup (limited by the sysctl fs.aio-max-nr)");
  writer->watch_ = loop.watch_descriptor(writer->completion_event_.get(),
                                         [self = writer.get()] { self->reap_completion(); });
  return writer;
}

SyncedWriter::~SyncedWriter() {
  if (allows_spinning_) loop_.add_expected_completions(-1);
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
}

void SyncedWriter::start_write(SyncedWrite write, StatusCallback on_complete) {
  remainder_ = std::move(write);
  on_complete_ = std::move(on_complete);
  const Duration previous_duration = finish_time_ - std::exchange(start_time_, loop_.now());
  // A log that is busy for more than half of the time is serving a concurrent load.
  allows_spinning_ = remainder_.is_serial && previous_duration <= kMaxSpinningWriteDuration &&
                     start_time_ - finish_time_ >= previous_duration;
  // 0: as in 0.5.0. 1: for single entries. 2: never. 3: always.
  static const std::int64_t kSpin = get_prototype_option("SPIN");
  if (kSpin == 0) allows_spinning_ = previous_duration <= kMaxSpinningWriteDuration && start_time_ - finish_time_ >= previous_duration;
  if (kSpin >= 2) allows_spinning_ = kSpin == 3;
  // 4: also while the log is busy.
  if (kSpin == 4) allows_spinning_ = previous_duration <= kMaxSpinningWriteDuration && (remainder_.is_serial || start_time_ - finish_time_ < previous_duration);
  if (allows_spinning_) loop_.add_expected_completions(1);
  submit_remainder();
}

void SyncedWriter::submit_remainder() {
  const auto& file = static_cast<const LocalFile&>(*remainder_.file);
  iocb request{.aio_rw_flags = RWF_DSYNC,
               .aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<std::uint32_t>(file.get_descriptor()),
               .aio_buf = reinterpret_cast<std::uintptr_t>(remainder_.content.data()),
               .aio_nbytes = remainder_.content.size(),
               .aio_offset = static_cast<std::int64_t>(remainder_.offset),
               .aio_flags = IOCB_FLAG_RESFD,
               .aio_resfd = static_cast<std::uint32_t>(completion_event_.get())};
  iocb* const pointer = &request;
  if (::syscall(SYS_io_submit, context_, 1, &pointer) == 1) return;
  refusal_timer_.start(
      0s, [this, error = make_file_error("io_submit for", file.get_path())] { finish_write(error); });
}

void SyncedWriter::reap_completion() {
  eventfd_t event_count = 0;
  if (::eventfd_read(completion_event_.get(), &event_count) < 0) return;
  io_event event{};
  // The kernel queues the completion before it signals the eventfd, so this does not block.
  const auto reaped_count = TEMP_FAILURE_RETRY(::syscall(SYS_io_getevents, context_, 1, 1, &event, nullptr));
  SHOAL_CHECK(reaped_count == 1, "io_getevents failed: errno={}", errno);
  if (event.res <= 0) {
    const auto& file = static_cast<const LocalFile&>(*remainder_.file);
    const int error_number = event.res == 0 ? EIO : static_cast<int>(-event.res);
    return finish_write(make_file_error("write and sync", file.get_path(), error_number));
  }
  remainder_.offset += event.res;
  remainder_.content = remainder_.content.slice(event.res);
  if (remainder_.content.empty()) return finish_write({});
  submit_remainder();
}

void SyncedWriter::finish_write(Status status) {
  remainder_ = {};
  finish_time_ = loop_.now();
  if (std::exchange(allows_spinning_, false)) loop_.add_expected_completions(-1);
  std::exchange(on_complete_, nullptr)(std::move(status));
}

}  // namespace shoal
