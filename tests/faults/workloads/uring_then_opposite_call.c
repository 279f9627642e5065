// Usage: uring_then_opposite_call PATH read|write OFFSET SECOND_OFFSET [ring]. Transfers one byte through
// io_uring at OFFSET, then one in the other direction at SECOND_OFFSET, with a plain call or through the
// ring. It writes "x". Prints the byte that it has read, or the error of the second call.
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static struct io_uring ring;
static char read_byte, written_byte = 'x';

static int transfer_through_ring(int descriptor, int is_write, off_t offset) {
  struct io_uring_cqe* completion;
  io_uring_prep_rw(is_write ? IORING_OP_WRITE : IORING_OP_READ, io_uring_get_sqe(&ring), descriptor,
                   is_write ? &written_byte : &read_byte, 1, offset);
  if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0) exit(2);
  const int result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}

static int transfer_with_plain_call(int descriptor, int is_write, off_t offset) {
  const struct iovec buffer = {is_write ? &written_byte : &read_byte, 1};
  const ssize_t size = (is_write ? pwritev2 : preadv2)(descriptor, &buffer, 1, offset, 0);
  return size < 0 ? -errno : (int)size;
}

int main(int argument_count, char** arguments) {
  if (argument_count < 5 || io_uring_queue_init(4, &ring, 0) != 0) return 2;
  const int descriptor = open(arguments[1], O_RDWR), is_write = strcmp(arguments[2], "write") == 0;
  if (transfer_through_ring(descriptor, is_write, atoll(arguments[3])) != 1) return 2;
  const int result = (argument_count > 5 ? transfer_through_ring : transfer_with_plain_call)(
      descriptor, !is_write, atoll(arguments[4]));
  if (result < 0) {
    puts(strerrorname_np(-result));
  } else {
    printf("%c\n", read_byte);
  }
  return 0;
}
