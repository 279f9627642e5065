# Measuring what users run

## Problem

The benchmark's library mode called the internal client by inode id, and its mount mode worked two directories deep. Neither resolved
the paths that jobs use. The `tasks` workload showed the difference at once: 35 server requests for one `stat` and one publish
(8 mounts, 3 tasks a second each, depth 6, 200 projects), of which the publish needs 3.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where do many machines publish? | A directory for each process keeps the listing check, but hides wide directories and their time reports | One directory for each project. Names include the process's seed, and each process verifies only its own files |
| Who makes the shared tree? | A coordinator, or every process | Every process, from a random project on. An input is renamed into place, and its content depends only on the project |
| Thousands of sessions | `libshoal` needs a thread for each call in flight | The internal client remains, labelled `internal sessions` |
| A program's expected result | Fixed checksums depend on package versions | The result of the same program on the local disk |
| Which mount checks it? | A third, new mount added about 2.5 s to each program on MooseFS | The writer's mount |
| SciPy | Debian's package conflicts with the Boost version of the build | It is unpacked, not installed |

## The cost of the public API

64 clients, 2 loop threads, depth 5, 6 servers, one run of 1 s each, at a load average of 15 on 32 cores:

| Target | Publishes a second | CPU of the process for each |
|---|---|---|
| Internal sessions | 15,781 | 51 µs |
| `libshoal` | 11,196 | 224 µs |

`libshoal` sends 3.05 requests a publish, so path resolution adds almost none. 47% of its profile is in the kernel, mostly in context
switches and wakeups: each of the four calls passes to the loop thread and back. Removing that needs an asynchronous API, which was
not built. `shoal_publish` makes one call instead of four.

## What the request counts showed

| Program | Finding | Result |
|---|---|---|
| `import` | Processes that opened a file together each requested its watch and content | They now share one request. `read_chunk` fell from 6,892 to 4,610, in one run each at a load average over 100 |
| `import` | 31,000 of 123,000 kernel requests are GETXATTR, mostly of [the root's ACL](kernel-timeouts.md) | Open |
| `du`, `find`, `status` | Each entry costs a LOOKUP and a GETATTR. MooseFS's mount spent 0.12 s of CPU on the 5,000 entries of `du` | Open |
| `cp` | Each of two `listxattr` calls for an entry cost a server request | The prefetch for walks lowered `get_inode` from 3,744 to 195 |
| `sqlite` | A transaction and a query make 13 lock changes, each a commit | Open |

## On an idle machine

[Performance](../docs/performance.md) has the figures. A first run of the group `trees`, with 400,000 files, reached its timeout 73 s after the import.
The second used 200,000, and `du` on a mount took 52 s. On another machine, `du` of 400,000 files of 64 bytes took 55 s with 0.016 server requests an entry,
and slowed from about 10,000 entries a second to 4,700 after 250,000. The cause is not known, nor is that of the main job's longer stall.
