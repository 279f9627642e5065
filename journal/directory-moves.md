# Following a directory that another mount renames

## Problem

The kernel resolves `..`, `getcwd` and mount points from its own dentries. After a rename on another mount, `../settings` read and
deleted the old parent's file, and a lookup of the old name detached a bind mount below it.

FUSE has no notification for a rename. But `d_splice_alias` moves a directory's dentry when a lookup returns its node elsewhere, so a
thread of the mount looks up the new path.

## When to move

| Option | Verdict |
|---|---|
| In the recall of a lease on each directory that the kernel holds | Rejected on paper. After one `find` that is every directory. A recall also precedes a rename that can still fail, and a stopped mount misses it |
| In the GETATTR that precedes `..`, if the parent has changed | Chosen for safety. It needs no message, and fails with `ESTALE` if the move does |
| On an announcement after the commit | Chosen for `getcwd`, which sends no request. Watches are only in the leader's memory, so they cost no log entry |

A directory stores its parent's id but not its name. Without an announcement, the name comes from a listing of the parent.

## Which directories

A move takes the rename mutex with a trylock, and the new parent's lock. Two mounts that rename directories of one queue would each
wait for the other's move under those locks. So only directories at or above a working directory or a mount point move at once. Any other
gets a new node, as before, and moves only if a descriptor still uses the old one.

The kernel reports neither `chdir` nor `mount`, so the mount scans `/proc`. The first version read `mountinfo` once for each mount
namespace. It read that of a kernel thread, whose root shows no mounts, and three tests failed. The key is now the namespace and the root.

Median of 20 renames of a directory, with about 750 processes and a load average of 180 on 32 cores:

| Another mount | 0.2.1 | Now |
|---|--:|--:|
| Has not seen it | 4.4 ms | 5.9 ms |
| Has called `stat` on it | 2.8 ms | 27 ms |
| Has a working directory in it | 2.6 ms | 98 ms |

Local renames pass the mutex from one to the next, which would starve a trylock. While a move is failing, a thread that has finished a rename pauses at its
next request. The first version paused for 250 ms, and gave up after 5 s. Under the promise checker, one rename in 50 then failed with `ESTALE`, and so did
`..` during an outage. A repeated call now waits for its own move, and a move is repeated while a set is unreachable.

## A lookup of the old name

Such a LOOKUP holds the directory's dentry, wherever it has moved meanwhile. `fuse_dentry_revalidate` leaves three choices:

| Reply | Effect |
|---|---|
| `ENOENT` or another node | `d_invalidate` detaches every mount below the dentry |
| The old node | The old name exists after the rename has returned, and `mkdir` of it fails with `EEXIST` |
| `EINTR` or `ENOMEM` | The call fails, and the dentry stays |

With a mount below it, the reply is `EINTR`. Otherwise it is `ENOENT`, and a second lookup of the new name restores the dentry. A LOOKUP
that arrives more than 20 ms after the move is taken as a new one, so a thread that stalls for longer in the kernel can still detach a mount.

## What stays

`getcwd` cannot be right while the mount process is stopped. A directory that was moved and then removed has no parent on any server, so
`..` from a directory that another client removed fails.

In a stress run, three mounts moved three directories among three parents for 15 s, while four processes worked and renamed inside
them. Every `getcwd` and `..` was right at the end. Of 757 operations, 3 failed with `ESTALE`, and the slowest took 2.2 s.
