// Usage: write_and_copy PATH. After a byte on stdin, writes 64 consecutive blocks with one io_uring
// submission, calls fsync, and reads them back in three ways.
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

enum { kBlockCount = 64, kBlockSize = 4096, kFileSize = kBlockCount * kBlockSize };
static char content[kFileSize];

static int wait_for_result(struct io_uring* ring) {
  struct io_uring_cqe* completion;
  if (io_uring_wait_cqe(ring, &completion) != 0) _exit(2);
  const int result = completion->res;
  io_uring_cqe_seen(ring, completion);
  return result;
}

int main(int argument_count, char** arguments) {
  struct io_uring ring;
  if (argument_count != 2 || io_uring_queue_init(kBlockCount, &ring, 0) != 0) return 2;
  const int descriptor = open(arguments[1], O_RDWR | O_CREAT, 0644);
  if (descriptor < 0) return 2;
  puts("ready");
  fflush(stdout);
  getchar();
  memset(content, 'x', kFileSize);
  for (int index = 0; index < kBlockCount; ++index)
    io_uring_prep_write(io_uring_get_sqe(&ring), descriptor, content, kBlockSize, index * kBlockSize);
  if (io_uring_submit(&ring) != kBlockCount) return 2;
  int failure_count = 0;
  for (int index = 0; index < kBlockCount; ++index) failure_count += wait_for_result(&ring) != kBlockSize;
  if (failure_count != 0 || fsync(descriptor) != 0) {
    printf("%d writes were refused", failure_count);
    return 0;
  }
  sleep(2);
  io_uring_prep_read(io_uring_get_sqe(&ring), descriptor, content, kBlockSize, kFileSize - kBlockSize);
  if (io_uring_submit(&ring) != 1) return 2;
  const int last_block_size = wait_for_result(&ring);
  off_t offset = 0;
  const int copy = memfd_create("copy", 0);
  while (sendfile(copy, descriptor, &offset, kFileSize) > 0) continue;
  printf(
      "of %d synced bytes, pread returns %zd and sendfile %lld; an io_uring read of the last block returns "
      "%d",
      kFileSize, pread(descriptor, content, kFileSize, 0), (long long)offset, last_block_size);
  return last_block_size != kBlockSize || offset != kFileSize;
}
