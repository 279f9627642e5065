# An append after an extension overwrote another mount's record

Found by a model that tested the clients independently, with no fault. One mount extended files with `fallocate` or `pwrite` and appended with `RWF_APPEND`.
Another mount appended too, and lost 179 of 62,000 confirmed records. An `O_APPEND` write of an untraceable caller failed with `EOPNOTSUPP` instead.

## Causes

1. A remote append raised `size_` beyond the end of a local extension. The extension's caller overtook the thread that raises the kernel's size, and set that size to its own end.
   The [record of sizes](bug-kernel-size-guesses.md) lacked that value, so the next append counted as a write at an offset.
2. A notification counted as applied once its thread slept, even before its system call. The forced test showed this. Now `/proc` must show the thread in `writev`.

## Every write of `i_size`

From `fs/fuse` of Linux 6.1 and 6.12.

| Function | Value | Record |
|---|---|---|
| `fuse_init_inode`, `fuse_change_attributes`, `fuse_do_setattr` | The size in a reply | A value of `size_` |
| `fuse_notify_store` | The mount's or the watchdog's raise | A value of `size_`, or `kUnknownFileSize` |
| `fuse_perform_write`, `fuse_direct_write_iter`, `fuse_direct_IO`, `fuse_file_fallocate` | The request's end | `record_extension_reply`. New for an end below `size_` |
| The first two, after a short reply | The end of the written bytes | `record_short_write`. New, from reading, and without a test |
| `fuse_read_update_size` | The end of a short READ | `record_short_fill`. New, from reading, and without a test |
| Atomic `O_TRUNC`, `fuse_write_end`, `__fuse_copy_file_range`, DAX, passthrough | | The mount enables none of these |

An end below `size_` is recorded only while a raise is pending and the record has a smaller size. Otherwise every sequential asynchronous overwrite would be a possible append.

## Test and cost

`mount/append-after-fallocate-overwrites-record` and its variant block the raise with a preloaded library. Both fail on the former code. The finder's script lost none of 31,662 records after the fix.
A notification that takes over 1 ms costs one more read of `/proc` per poll.

## Leads, from reading

- A thread that sleeps inside `writev` before the raise, or that `/proc` does not show, still counts as finished. So does any sleep in the watchdog's batches.
- `reply_size_` holds one end. An asynchronous WRITE that finishes after a later extension replaces it, which matters if that extension's caller stalls beyond a remote truncation.
