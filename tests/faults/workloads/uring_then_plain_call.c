// Usage: uring_then_plain_call PATH read|write OFFSET. Transfers one byte through io_uring at OFFSET, then
// one with a plain call at the file position, then one at offset 0. Prints each byte, or its error.
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void print_result(ssize_t size, const char* byte) {
  if (size == 1) {
    printf("%c\n", *byte);
  } else {
    puts(size == 0 ? "EOF" : strerrorname_np(errno));
  }
}

int main(int argument_count, char** arguments) {
  struct io_uring ring;
  struct io_uring_cqe* completion;
  if (argument_count != 4 || io_uring_queue_init(4, &ring, 0) != 0) return 2;
  const int descriptor = open(arguments[1], O_RDWR), is_write = strcmp(arguments[2], "write") == 0;
  char bytes[] = "xyz";
  io_uring_prep_rw(is_write ? IORING_OP_WRITE : IORING_OP_READ, io_uring_get_sqe(&ring), descriptor, bytes, 1,
                   atoll(arguments[3]));
  if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0 || completion->res != 1)
    return 2;
  print_result(1, bytes);
  print_result(is_write ? write(descriptor, bytes + 1, 1) : read(descriptor, bytes + 1, 1), bytes + 1);
  printf("position=%ld\n", lseek(descriptor, 0, SEEK_CUR));
  print_result(is_write ? pwrite(descriptor, bytes + 2, 1, 0) : pread(descriptor, bytes + 2, 1, 0),
               bytes + 2);
  return 0;
}
