# The log names the holders of leases

## Problem

After a leader's kill the main job stalled for 1.5 s, of which the election took 0.15 s. A planned stop, a handover and growth each cost 1 s.
Traces showed three waits of a successor that could not name the holders: 1,495 ms for a proxy's clients, 959 ms for watches and 358 ms for direct leases.
Two mounts that alternated in a task directory also made it shared, so its `rmdir` called every set.

## Design

| Lease | The log has | A successor |
|---|---|---|
| Watch, write lease | One record for each file and holder, with the holder's sequence number | Notifies or recalls that holder |
| Direct read lease | The clients in the key's mark | Recalls them |
| Proxied read lease | One record for each client of the proxy | Passes each recall to all of them, for one term |

These were deleted: the inode's watcher list and its overflow flag, the flag for a proxy's clients, the doubling of terms, the recall of all leases, both drains
of read leases before a planned change, the omission of large ACLs from renewals, and the waits for direct and proxied leases.

The entry of a create or write logs the writer's watch, and the rename's entry applies its release. A publish thus has no further request or commit.

## Unlogged watches

`open` must not wait for a commit, and the watchdog needs a size to stay valid for 0.7 s, which exceeds the Raft lease. After a crash, a successor therefore cannot
tell a file that a cut-off mount has just opened from one that nobody has opened: the logs are equal. Three options were compared on paper.

| Option | Why not |
|---|---|
| End the first grant with the Raft lease, after 30 to 130 ms | One slow commit would expire the size, which gives `EBUSY` to appenders |
| Log each mount that may have unlogged watches on a set | With 12,000 mounts one is always silent, and a mount reaches each set so rarely that most opens would wait for that entry |
| Grant only logged watches on a file with a recorded writer, and transfer the unlogged ones in a planned change | Chosen. The first write to an idle file still waits 0.96 s after a crash |

## Simplifications of the modelled protocol

- The epoch is a random number of each leader, and is not logged. After a takeover a holder requests its watches again in one batch. That path is needed anyway,
  and it delivers the attributes and reports the page permits, so a record needs no version.
- A holder never extends a watch that has expired. The leader can therefore ignore an expired watch at once, and remove its record later.
- Read leases stay in marks. Old logs need the marks' conflict checks for their replay, so a second table would have duplicated them.
- A proxy logs clients, not keys. A record for each key would put a commit into each of the 350 proxied reads of a cold Python start. In exchange, a client that
  fell silent within 10 s before a takeover delays that proxy's recalls until one term after it.
- Read leases keep terms of 0.58 and 1.25 s and are renewed by use, so an idle or dead mount delays no change of a name by 2.9 s. A proxy set that is down still costs a [proxy term](proxy-term.md).
- Page permits stay. As read leases on content they would need a log entry for each grant, and would keep their scopes and their queue.

## Measurements

`shoal bench mixed --large-file-size 4MiB --clients 128 --depth 5` on 12 servers and 8 mounts of one machine with 32 cores, whose load average was 8 to 150.

| Longest stall, ms | Before | After |
|---|---|---|
| `SIGKILL` of a leader, alternating runs | 1,329, 1,546, 1,671 | 507, 545, 653 |
| The same, other runs | 1,433 | 346, 382, 419, 432, 513, 563, 620, 658, 760, 1,675 |
| `SIGSTOP` | 1,836 | 574, 661, 724, 822 |
| `SIGTERM` | 1,159 | 116 to 622 in 16 runs |
| Growth | 994 | 227, 383, 545, 833 |
| No injected event | 1,078 | 231 |

The targets of 0.3 s after a kill and 0.6 s for a silent leader are missed. The longest stall is usually a publish, which consists of several calls, and it grows with the load.
The stall of 1,675 ms is unexplained. The table precedes the fix of the lost recalls below. After it, one run each of a kill, `SIGSTOP`, `SIGTERM` and growth gave 370, 531, 312 and 746 ms.
The alternating runs had 1,593 to 2,551 operations a second, against 2,050 to 2,598 before.

In the simulator, 100 unchanged open files cost one renewal a second. The unlink of a shared file returns 0.13 to 0.16 s after its leader's kill.
Counting distinct readers alone, in a prototype, removed the wait for proxies and left stalls of 1.2 to 1.9 s. The watch records were not timed alone.

## Wrong guesses

- A session id in a request does not prove that the session sent it. `relay_move` carries one between servers, so recalls went to a server's connection, and an `rmdir` often waited 0.5 s for their repetition.
- The scenario for a renewal at a slot's former owner passed without its rule three times. The drained source set was probably removed before the renewal arrived: delaying the destination's reply made 39 of 40 seeds fail.
- `deposed-proxy` stopped detecting a missing leadership check, because the successor's recall now reaches the reader. It blocks those links.
