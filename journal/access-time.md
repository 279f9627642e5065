# Access times

## Problem

The mount table said `relatime`, but no read changed an access time. So `find -atime +30 -delete` selected files in daily use.

## Options

| Question | Chosen | Rejected on paper |
|---|---|---|
| When | The time is a day old | Linux also advances a time that is not after the last change. That adds a commit to the first read of each published file |
| Who decides | The client, from attributes that it already has | The server, which sees no read from a cache or a proxy, and does not know `noatime` |
| Request | `AdvanceAccessTime`, which keeps the version | `SetAttributes`, which sets the change time, recalls leases and outdates cached content |
| What counts on a mount | READ and READDIR, an `open` whose reads the page cache could answer, and each hour while the file is open | Only READ, which cached reads, mappings and programs do not send |
| Symbolic links | READLINK. The kernel's cached targets are removed every hour | No cache of targets, which costs a request for each use |
| Read-only mounts and credentials | No update, as on Linux | An update, which lets a read-only credential write to the log |
| A full set | An unlogged refusal, which the client repeats every 10 s | Admission to the reserve, which removals need |

## Many readers

The leader runs the requests for one inode serially, and logs one only if the time is still expired. 64 clients read 20 files at once, which logged 54 to 74 entries
in five runs, including lease marks. Without the queue it logged 357. 12,000 clients were not run: each would send at most one unlogged request a day for a file.

## A wrong guess

The first version assumed that cached attributes expire within 16 lease terms. That test then failed once in five runs, since a mount kept an old time for 30 s.
The leases of proxies have no lifetime. So a host that only calls `stat` would have seen the most popular files as unused for ever.

| Remedy | Result |
|---|---|
| A recall in the background | Rejected on paper. Every client would fetch each popular file again once a day |
| A lifetime for those leases | Rejected on paper. A proxy sends no such lease ahead |
| Renewals carry the new time, from the owner to proxies and on to clients (chosen) | No additional request. After a lost reply, the next day's update corrects the holder |

## Every `open` counted at first

That broke programs that preserve access times. `rsync` opens a copy after it has set its times, and `tar` opens a directory before it reads them.
The table counts the preserved times of 60 files.

| Command | ext4 | Every `open` counts | Now |
|---|---|---|---|
| `rsync -a --atimes`, the copies | 60 | 0 | 60 |
| `tar --atime-preserve -C DIRECTORY`, the directory | Preserved | Advanced | Preserved |
| `flock`, `sync -f` | 60 | 0 | 60 |

Counting a cached file at its release was rejected on paper: `tar` restores the time before it closes the file.
6,000 files were read during a growth and the kill of a leader. `find -atime +30` on another mount then selected none.

## Changed test

`TreeCommandsTest.CopyPreservesEverythingInEachDirection` checked the access times of each copy after it had been the source of the next. It now makes the same checks directly after each copy.
`mount/cached-reads-keep-old-access-time` tests the hourly steps, by advancing the mount's clocks.
