// Usage: uring_rewrite PATH OFFSET. Writes to /dev/null at OFFSET, then 63 times to the start of PATH.
// The submission array then wraps, and two writes at the file position follow.
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static struct io_uring ring;
static void write_header(int file, long offset) {
  struct io_uring_cqe* completion;
  io_uring_prep_write(io_uring_get_sqe(&ring), file, "header", 6, offset);
  io_uring_submit(&ring);
  io_uring_wait_cqe(&ring, &completion);
  printf("%d ", completion->res);
  io_uring_cqe_seen(&ring, completion);
}
int main(int argc, char** argv) {
  if (io_uring_queue_init(64, &ring, 0) != 0) return 1;
  int file = open("/dev/null", O_WRONLY);
  write_header(file, atol(argv[2]));
  close(file);
  file = open(argv[1], O_WRONLY | O_CREAT, 0644);
  for (int index = 0; index < 63; ++index) write_header(file, 0);
  for (int index = 0; index < 2; ++index) write_header(file, -1);
  printf("%ld", (long)lseek(file, 0, SEEK_END));
}
