# Receiving SYNCFS through `fuseblk`

## Problem

The [barrier](syncfs.md) left three losses: `sync` did not wait for it, the flusher could stop before the sentinel, and a waiting `syncfs`
succeeded if the mount and its watchdog were killed together. From Linux 6.18 the kernel sends SYNCFS to a mount of the type `fuseblk`.

## The mount's source

`fuseblk` needs a block device as its source, and each mount needs its own. An empty memfd on a loop device with `LO_FLAGS_AUTOCLEAR` suffices.

| Option | Result |
|---|---|
| The source is `/dev/loopN` | Rejected on paper. `mount -a` matches fstab lines by source, and the tree commands read the path of `client.toml` there |
| `client.toml` is the backing file, which libmount matches too | Rejected on paper. A writable mount needs a writable device, so the file would stay open for writing |
| A thread binds the device over `client.toml` in a private mount namespace, mounts there, and moves the mount out (chosen) | The mount table is unchanged but for the type and the device number |

A test starts 300 mounts, 16 at a time, in 5.7 s with its cluster. The type must be chosen before INIT shows whether `FUSE_HAS_SYNCFS` is offered, so the mount first reads
the INIT of a superblock that it never attaches. No kernel with that flag was available.

## Saving and errors

The existing handler only returned an error. That is too little, because on Linux 7.3 `sync_inodes_sb` only wakes the flusher. It now calls `fsync` on each file with writable pages.
No test calls `sync`, which would wait for the stopped mounts of concurrent tests. A remount also discards the result of its SYNCFS, and is tested.

| How `syncfs` learns of lost stores | Result |
|---|---|
| The next SYNCFS fails | Rejected. Only one descriptor learns of the loss, or none if `sync` or a remount comes first. The barrier reported it on each |
| The WRITE fails | An unrelated call takes [that error](bug-writeback-errors.md) |
| A sentinel's writeback fails, which sets `s_wb_err`. SYNCFS fails until that has happened (chosen) | The kernel reports it once on each descriptor. These mounts create a sentinel only after a loss |

## DESTROY

The thread that drops the last reference to a `fuseblk` file system waits uninterruptibly for DESTROY.

| Case | Without a remedy | Remedy |
|---|---|---|
| `umount` of a stopped mount | It had not returned after 30 s | 250 ms after it sees a queued request, the watchdog tests whether the kernel still finds the root inode, and otherwise fails all requests. It woke at most 5 times during 5,000 `stat` calls |
| The mount and its watchdog are the last processes of a mount namespace, and are killed | One never ended, until its connection was aborted | Each descriptor table with the FUSE device also holds the namespace. The unmount then follows the close of the device |

The first version of the second remedy let the watchdog and each thread open the namespace when they started. It passed once, and then failed 4 of 5 runs under load,
because the kill came first. With an inherited descriptor, 36 of 36 runs passed.

## Cost

Three alternating runs at a load average of 100 on 32 cores.

| | `fuseblk` | Barrier |
|---|---|---|
| Median `open` with `O_RDWR` after `syncfs`, ms | 0.25, 0.23, 0.21 | 31.6, 31.8, 32.9 |
| Mean `stat`, µs | 42, 59, 60 | 43, 47, 42 |

A `stat` takes the same path on both. The load was too uneven to tell whether its times differ.
