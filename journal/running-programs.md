# A running program refuses other clients' changes

**Problem.** `cp` over a program that ran on another host succeeded, and the process died of `SIGBUS` or ran the new bytes. One kernel refuses that with `ETXTBSY`.

| Option | Result |
|---|---|
| A logged lock for each `execve` | On paper: two commits for each start of a program |
| A flag in the watch, which `open` for writing checks | On paper: a proxy's lease would have to carry it, and every such `open` would ask the owner |
| The holder refuses the recall of its [page permit](page-permits.md) (chosen) | No request is added. A program has a permit from its first page, and a new leader recalls every inherited watch |

The kernel marks the OPEN of `execve`, and releases that handle when the last process ends. Before it refuses, the mount reads the queued requests, and waits for up to 1 s for read-ahead, which delays the RELEASE.
So a copy directly after the program's end succeeds. The refusal is logged, because an earlier attempt of the same request can still commit.

| Difference from one kernel | Reason |
|---|---|
| `open` succeeds, and the write fails | No server sees the access mode |
| `execve` succeeds while another client writes the file, whose next write fails | The same |
| The dynamic loader is protected too | Its OPEN has the same mark |
| A change under a page lease is not refused | It can be a writeback, whose stores would be lost |
| A stopped or cut-off mount refuses nothing | The leader cannot tell it from a dead host |

A second model found no false `ETXTBSY` in 230 copies directly after an exit or a kill, also with locks and mappings on the file. Running scripts, loaded libraries, `rename`, `unlink`,
`chmod` and `utimensat` gave none either, and a stopped or killed mount delayed the copy by 1.5 s. One kernel would refuse an `execve` during a copy. Here the copy fails, and leaves a partial file.
