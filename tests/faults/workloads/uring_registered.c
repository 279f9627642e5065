// Registers the files in its two arguments with an io_uring, and prints the result of each one-byte write.
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>

static struct io_uring ring;

static void prepare_write(int file_index, long offset) {
  struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
  io_uring_prep_write(entry, file_index, "a", 1, offset);
  entry->flags |= IOSQE_FIXED_FILE;
}

static void complete_writes(void) {
  for (int pending_count = io_uring_submit(&ring); pending_count > 0; --pending_count) {
    struct io_uring_cqe* completion;
    io_uring_wait_cqe(&ring, &completion);
    printf("%d ", completion->res);
    io_uring_cqe_seen(&ring, completion);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  int descriptors[2];
  for (int index = 0; index < 2; ++index)
    descriptors[index] = open(arguments[index + 1], O_CREAT | O_WRONLY, 0644);
  if (io_uring_queue_init(4, &ring, 0) != 0 || io_uring_register_files(&ring, descriptors, 2) != 0) return 2;
  // A newer entry at the second file's position must not be taken for the write to the first.
  for (int index = 0; index < 3; ++index) {
    prepare_write(0, 0);
    prepare_write(1, -1);
    complete_writes();
  }
  for (int index = 0; index < 2; ++index) {
    prepare_write(0, -1);
    complete_writes();
  }
}
