// A library for LD_PRELOAD that delays the thread with which a mount raises the kernel's size of a file.
// Before each FUSE_NOTIFY_STORE, it appends a byte to the file RAISE_LOCK_PATH, and waits for a shared flock.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_store_notification(const struct iovec* parts) {
  return parts[0].iov_len == sizeof(struct fuse_out_header) &&
         ((const struct fuse_out_header*)parts[0].iov_base)->error == FUSE_NOTIFY_STORE;
}

long syscall(long number, ...) {
  void* arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; ++index) arguments[index] = va_arg(list, void*);
  va_end(list);
  if (number == SYS_writev && is_store_notification(arguments[1])) {
    const int file = open(getenv("RAISE_LOCK_PATH"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (write(file, "x", 1) != 1 || flock(file, LOCK_SH) != 0) abort();
    close(file);
  }
  long (*const call_original)(long, ...) = dlsym(RTLD_NEXT, "syscall");
  return call_original(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                       arguments[5]);
}
