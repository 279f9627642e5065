// A library for LD_PRELOAD that stops a mount just before it writes its reply to an OPEN, if the file
// STOP_TRIGGER_PATH exists. It removes that file.
#include <dlfcn.h>
#include <linux/fuse.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec* parts, int part_count) {
  if (part_count == 2 && parts[0].iov_len == sizeof(struct fuse_out_header) &&
      parts[1].iov_len == sizeof(struct fuse_open_out) && unlink(getenv("STOP_TRIGGER_PATH")) == 0 &&
      raise(SIGSTOP) != 0)
    abort();
  ssize_t (*const call_original)(int, const struct iovec*, int) = dlsym(RTLD_NEXT, "writev");
  return call_original(descriptor, parts, part_count);
}
