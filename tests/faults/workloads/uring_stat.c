// Usage: uring_stat PATH
// Prints the modification time of PATH in nanoseconds, from IORING_OP_STATX.
#include <fcntl.h>
#include <liburing.h>
#include <linux/stat.h>
#include <stdio.h>

int main(int argument_count, char** arguments) {
  struct io_uring ring;
  struct io_uring_cqe* completion = NULL;
  struct statx status = {0};
  if (argument_count != 2 || io_uring_queue_init(1, &ring, 0) != 0) return 2;
  io_uring_prep_statx(io_uring_get_sqe(&ring), AT_FDCWD, arguments[1], 0, STATX_BASIC_STATS, &status);
  if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0 || completion->res != 0)
    return 1;
  printf("%lld%09u\n", status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
  return 0;
}
