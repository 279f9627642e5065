# shoal cp, rm and du

## Problem

Through a mount, `rm -rf` of 2 million files took 26 minutes. One program waits for each commit, and the kernel serializes the changes of a
directory. The goals on 12 servers: 33,000 removals a second, and an import of 20,000 small files a second that can be resumed.

## Decisions

| Question | Choice | Rejected on paper |
|---|---|---|
| A small file's commits | One: a creation carries the content, owner, ACL and times | Create, write, set the attributes and rename: four commits |
| How to resume | No state. A name exists only for a complete file, and is compared by type, mode, size and time | A journal file, which can disagree with the destination |
| The name of a partial file | Derived from the final name, so the next attempt finds it without a listing. The rename names the inode, so a concurrent copy cannot publish another's partial file | Random names, whose leftovers nobody finds |
| `DESTINATION` | Always the copy itself, and refused unless it is empty | The rule of `cp -r`, under which a repeated command copies to `DESTINATION/NAME` |
| Volume paths | The prefix `shoal:` | Plain paths with `--config`. `/data/x` could then be a path of the volume or of a mount at `/data` |
| Bounded concurrency | 1,024 permits for files, and 128 for directories. A directory without a free permit is visited inline | A queue of directories, which grows with the tree's width |

The two limits were not tuned. CLI11 splits a vector argument of the form `[a,b]`, so `shoal rm` would have removed `a` and `b`. The paths
are therefore collected as extra arguments.

## Measurements

12 servers on one disk, default settings, files of 1 to 4 KiB from tmpfs. Single runs on a 32-core machine with a load average of 55 to 95
from other work, so the rates are lower bounds and the CPU times are the better guide. Files a second:

| Tree | `cp`, first version | `cp`, grouped calls | `du` | `rm`, first version |
|---|--:|--:|--:|--:|
| 100 files a directory | 10,500 | 25,700 | 398,000 | 40,500 |
| 10 files a directory | 7,900 | 18,200 | 76,000 | 15,800 |
| 200,000 files in one directory | 11,200 | 15,200 to 20,800 in three runs | 141,000 | 15,400 and 14,000 |

The first two trees had 100,000 and 30,000 files, but 10,000 in the runs with grouped calls.

- **Grouped calls.** Each file woke a thread twice, for `stat` and for its content, and futexes took 53% of the command's CPU. Up to 16 such calls
  now share a wakeup. The command's CPU fell from 92 to 38 µs a file.
- **Interleaved pages.** A page of a wide directory comes from one set, so the first `rm` kept one set of four busy. It now takes entries from
  8 pages in turn. In consecutive runs with 200,000 files, that gave 34,600 removals a second against 16,900.

## Directories that move during a removal

The first `rm` entered a subdirectory by the inode id in its parent's listing. It so emptied a directory that another client had since moved out of
the tree (`rename-out-of-removed-tree`). It now looks the name up first, as `rm -r` does. That costs one more read for a directory on another set than
its name. The rates above were measured without it.

## Roofline

The command's one event loop needs 15 to 18 µs for a removal, so it is limited to about 60,000 a second on any cluster. The servers log one entry
for each file, and four for a directory on another set than its name. A request that removes many names would lower both costs. It was not built.
