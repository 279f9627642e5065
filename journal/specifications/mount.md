# Mounting: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/mount.md) has the overview.

## Threads

One event loop serves all requests. It sleeps between them, unless `spin_duration` is set. While several callers wait for it, up to three more threads
write its replies. They end after 5 s without work.

Calls into the kernel that can block run on other threads. The mount and its watchdog each reserve 12 idle ones, which they use when no
more can start. If a call has then waited 5 s for a thread, reads into the page cache that are as old fail, to release their pages.

The child process `fuse-watchdog` removes the kernel's pages of open files while the mount is stopped or cut off. If the mount
is killed, it fails the remaining requests. It exits with the mount. The mount replaces a watchdog that has ended, and ends with an
error after 20 failed starts in a row.

If both processes get SIGKILL while modified pages are being written back, they cannot exit, and calls on the mount hang until `umount -f`.

### The barrier

A mount to which the kernel does not pass `syncfs` arms a barrier: it makes a hidden inode dirty, and delays that inode's
writeback until it has saved the modified pages. This needs no privilege. An `open`
with `O_RDWR` arms the barrier, and page faults in that file wait for it. That takes a few milliseconds, and lasts until the next writeback, about 30 s later. Saves are at least 20 ms apart.

A thread keeps the hidden inode open through a detached copy of the mount, which does not delay `umount`. The copy needs `CAP_SYS_ADMIN` or
unprivileged user namespaces. Without both, a writer's `close` disarms the barrier. If the last file was open with `O_RDWR`, that happens
just after `close` or `munmap` returns, and `umount` fails with `EBUSY` until then.

An armed barrier has a child process, `fuse-sentinel`, whose end makes `syncfs` fail once the mount has died.
If the watchdog dies too, a `syncfs` that is already waiting fails on Linux 7.3. Before Linux 6.15 it fails because the barrier keeps the write of a hidden page unanswered,
unless it ends within the kernel's abort of the requests. On the kernels in between it may succeed.

Arming needs a directory on a writable mount point that the mount process may search. If the root is covered, read-only or unmounted, it uses that of the armed barrier, or one that a process in
`/proc` has open or mounted. If it cannot arm the barrier, it logs a warning. It then caches no page of a file that
is open with `O_RDWR`: an access to a mapping raises `SIGBUS`, and a read through the page cache fails with `EIO`.

## Caching

The kernel caches [pages](../../docs/page-cache.md), and the [names of frequently used directories](caching.md#names-and-attributes-in-the-kernel).
A path component costs up to three kernel requests.
Each direct `read` and `write` is one kernel request for up to 1 MiB. A `read` from the page cache still sends `GETATTR`, with which the mount validates the pages.

The kernel locks a directory for the whole of a create, rename, unlink or `mkdir`, so one mount makes those changes to one
directory serially. Lookups and changes in different directories run in parallel.
The mount keeps a record for each file whose inode the kernel caches.

A mount fetches entries in batches ahead of a [directory walk](caching.md#directory-walks).
[Scale](../scale-figures-before-0.4.0.md#2-million-files-in-one-directory) has the time and the memory that listings take.
