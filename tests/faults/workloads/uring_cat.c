// Copies up to 8 bytes of the standard input to the standard output, with io_uring reads at the file
// position. With an argument, it registers the input with the ring. With a second one, it then closes the
// descriptor.
#include <liburing.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  (void)arguments;
  struct io_uring ring;
  const int descriptor = 0;
  if (io_uring_queue_init(4, &ring, 0) != 0 || io_uring_register_files(&ring, &descriptor, 1) != 0) return 2;
  if (argument_count > 2) close(descriptor);
  for (int index = 0; index < 8; ++index) {
    char byte = 0;
    struct io_uring_cqe* completion;
    struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_read(entry, descriptor, &byte, 1, -1);
    if (argument_count > 1) entry->flags |= IOSQE_FIXED_FILE;
    io_uring_submit(&ring);
    io_uring_wait_cqe(&ring, &completion);
    if (completion->res < 0) printf(" error=%d", -completion->res);
    if (completion->res <= 0) break;
    putchar(byte);
    io_uring_cqe_seen(&ring, completion);
  }
}
