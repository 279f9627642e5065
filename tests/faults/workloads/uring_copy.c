// Copies the regular file on stdin to stdout with one io_uring write at offset 0. Exits with 1 if it fails.
#include <liburing.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
  const off_t size = lseek(STDIN_FILENO, 0, SEEK_END);
  const void* content = mmap(NULL, size, PROT_READ, MAP_PRIVATE, STDIN_FILENO, 0);
  struct io_uring ring;
  struct io_uring_cqe* completion;
  if (content == MAP_FAILED || io_uring_queue_init(1, &ring, 0) != 0) return 2;
  io_uring_prep_write(io_uring_get_sqe(&ring), STDOUT_FILENO, content, size, 0);
  if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0) return 2;
  return completion->res < 0;
}
