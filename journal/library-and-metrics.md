# The C library and the metrics

## Publishing through the library

A POSIX publish is five calls, only because POSIX cannot create a file with its content. The protocol can, so `shoal_publish`
first tries one create under the final name, and falls back to a temporary file if the name exists or the content exceeds a chunk.

32 threads on one client, 6,400 files of 4 KiB in one directory three levels deep, 12 servers, three alternating runs. The
32-core machine had a load average of 70 to 85 from other work, so compare the rows, not the absolute rates. Requests are from
`shoal counters`, in the first run.

| Form | Requests a file | Files/s | Client CPU a file |
|---|--:|---|---|
| `shoal_publish`, new name | 1.1 | 3,576; 4,103; 3,515 | 74 to 82 µs |
| Open, write, fsync, close, rename | 3.1 | 1,457; 1,435; 1,197 | 221 to 262 µs |
| `shoal_publish`, replacing a file | 5.8 | 1,074; 1,044; 1,022 | 227 to 256 µs |

The failed first attempt costs a replacement one request. Looking the name up first would cost every new file one instead, and new
files are the main job. Path leases make the walk cost under 0.05 requests a file.

Each call crosses to the client's loop thread and back. Running the loop on the calling thread would save that, but nothing would
then answer lease recalls between calls, and other clients would wait out a lease term for an idle program. This was not built.

The tests link the library's objects instead of `libshoal.so`: the test fixture has its own copy of the generated messages, and
Protocol Buffers allows each file to be registered once in a process.

## Metrics

prometheus-cpp's `Histogram` and `Counter` are thread-safe objects that the request path would update. That would put the library
into the protocol code and the simulator, and duplicate the counters that `shoal counters` already reads. Instead the request path
increments plain integers, and a scrape posts one callback to the event loop, which copies them. The price is that a blocked loop
gives an empty scrape.

| Added to each request | CPU, three runs of 5 million in a loop | When |
|---|---|---|
| Server: two clock reads and a bucket | 69, 75, 78 ns | Always; too little to deserve a switch |
| Mount: the same, and a hash table of pending requests | 80, 83, 91 ns | Only with `metrics_address` |

Mounts measure at the FUSE device, where the opcode and request id are in every header, so no operation needed a change.

## Packaging

Units name `shoal` without a directory, the pkg-config file uses `${pcfiledir}`, and `mount.shoal` finds the binary relative to
itself. The package and `cmake --install` therefore install identical files under any prefix.

Following the deployment guide on 13 containers with systemd showed one gap: a server that is removed while it runs registers
again, and is listed as down once it stops. Removing it a second time helps only after its last heartbeat is stale: 3 s after the
stop it was registered again. [Stop checks](stop-checks.md) has the fix.

The guide was followed three times under an open-loop load, through a mount (`mixed`) and the library (`publish`): growth from 12 to 52
servers, a replacement, a disk swap, a drain, a rolling restart and a restore of the configuration store. All ended with no error,
no wrong answer and a clean fsck.

| Hosts | Publishes offered | Verified | p99 | Longest stall of one publish |
|---|--:|--:|--:|--:|
| 13 systemd containers on one busy 32-core machine | 300/s | 45,465 | 47 ms | 0.12 s |
| 13 virtual machines with 14 cores in all, up to 10 servers on a core; the units' commands ran without systemd | 400/s | 40,021 | 2.6 s | 2.9 s |
| 13 virtual machines with 60 cores in all, each with systemd in a `systemd-nspawn` container | 400/s | 43,854 | 45 ms | 0.25 s |

In the second run, latency rose to seconds during growth, replacement and drain. The cause was not isolated, but the third run, with
about a core for each server, did not show it. Their network goes through tunnels that use the same cores, with a round trip of
about 2 ms, and their speed varies between runs.

The third run created the volume with 0.1.0 and followed the guide's upgrade to 0.2.0 before the load began. A mount ran `mixed` at
50/s beside the library, with a p99 of 59 ms. The longest stall coincided with the restart of one storage host. Then all 11 server
hosts ran the guide's `safe-to-stop` loop and restart at the same moment. They took turns and finished in about 4 s, and no publish
took over 103 ms meanwhile. Refusals for a reserved, a stopping, a silent and a rejoining member all occurred.

The man pages come from the CLI11 definitions through a renderer of our own: CLI11 2.1 has none, and `help2man` would need a run and
a description for each of 30 pages. A test that compares the pages with `--help` found that the first version skipped option groups.
`lintian` reports no error. Its warnings follow from one package holding the library and its header, from a `prerm` that must stop
units by pattern, and from the repository naming no copyright holder.
