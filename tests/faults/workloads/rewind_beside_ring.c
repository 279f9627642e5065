// Usage: rewind_beside_ring PATH. Reads a registered /dev/zero at offset -1, and then repeats lseek and read
// on PATH. Prints the results of read. The ring has no descriptor, so /proc shows no registered files.
#include <errno.h>
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  struct io_uring ring;
  if (argument_count != 2 || io_uring_queue_init(8, &ring, 0) != 0) return 2;
  const int descriptor = open(arguments[1], O_RDWR);
  const int device_descriptor = open("/dev/zero", O_RDONLY);
  if (descriptor < 0 || io_uring_register_files(&ring, &device_descriptor, 1) != 0) return 2;
  char byte = 0;
  struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
  io_uring_prep_read(entry, 0, &byte, 1, -1);
  entry->flags |= IOSQE_FIXED_FILE;
  if (io_uring_submit_and_wait(&ring, 1) != 1) return 2;
  close(ring.ring_fd);
  for (int index = 0; index < 6; ++index) {
    // The mount does not identify the call of a handle's second transfer.
    lseek(descriptor, index == 0 ? 0 : 1, SEEK_SET);
    const ssize_t length = read(descriptor, &byte, 1);
    printf("%zd ", length < 0 ? -errno : length);
  }
}
