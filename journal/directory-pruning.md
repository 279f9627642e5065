# Proving that nobody uses a renamed directory

## Problem

A mount that has a dentry of a directory must follow its rename, or `getcwd` and mount points below it go wrong. It [scanned `/proc`](directory-moves.md) twice for each rename,
while the renamer held its kernel's rename mutex. Workflow engines rename or remove a directory that another host has read for every task. They got 20 a second beside 1,400 processes.

## Options

| Proof | Verdict |
|---|---|
| Scan only the processes that have looked the directory up, and their children | Not exact: the kernel answers most walks, and descriptors are passed on |
| An incremental scan | Not exact: nothing reports a `chdir` |
| `FUSE_NOTIFY_INVAL_ENTRY`, then wait for the FORGET | It detaches the mounts that it should find |
| **`FUSE_NOTIFY_PRUNE` of the tree, from its leaves up** | Built. It evicts only unreferenced dentries, takes no lock, and also covers processes that `/proc` hides. It needs Linux 6.18 |

The mount tries it for the intent, for the announcement, and for a LOOKUP that finds a directory under a new parent. If the kernel keeps the directory, the scan and the move follow as before.
`FUSE_NOTIFY_INVAL_INODE` gives `ENOENT` for an evicted inode, so a failure is known at once, without a timeout for the FORGET.

## Result

16 threads on two mounts create a directory with one file, `stat` it on the other mount, rename it and read it. Beside 1,500 processes, on a machine with a load average of 200, one run each:

| Directories a second | Without the remote `stat` | With it | Ratio |
|---|--:|--:|--:|
| 0.5.0 | 48 | 13 | 0.27 |
| The kernel answers walks | 52 | 11 | 0.22 |
| And pruning | 48 | 49 | 1.01 |

On an idle machine, three runs with pruning gave 207 to 221 without the remote `stat`, and 188 to 190 with it: a ratio of 0.86 to 0.91.

## Limits

- The evicted files lose their pages in the kernel, though not the mount's read cache. So a tree of over 1,024 nodes, or with 256 in one directory, is moved instead.
- A negative dentry holds its parent, and only its name can remove it. That name may have become a mount point meanwhile, so a directory in which a lookup has missed still needs the scan.
- A lookup of the old name before the announcement holds the dentry itself, and scans.

## The watchdog's scans

In an overload the watches of closed files expire, and the watchdog searched all descriptors for them without a pause: 62% of 150 cores on 10,800 mounts.
A search that misses a file now delays the next one by 100 times its duration, except for a file that is open with `O_APPEND`. That effect is computed, not measured.
