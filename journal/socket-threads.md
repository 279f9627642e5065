# Socket threads

## Problem

With 1,500 connections, a leader's event loop was saturated at about 5,500 publishes a second. In its profile, the kernel had 32%
and OpenSSL 12%. None of that work needs the server's state.

## Options

| Option | Assessment |
|---|---|
| Threads always do the I/O | Not built: two more wakeups for each message of a lightly loaded commit |
| Each loop iteration runs its reads and writes in parallel, and waits for them | Not built: one preempted thread stalls the loop |
| The loop polls, and passes batches of reads and writes to a pool | Not built: `epoll_ctl` and Asio's handlers stay on the loop |
| **A connection moves to a thread with its own epoll set while the loop is saturated** | Chosen. Under light load, and in clients, the system calls are unchanged. The simulator has its own transport |

A thread stops reading while a full batch waits for the loop, so excess input stays in the kernel. Servers have other threads than
clients, so that heartbeats do not wait behind requests.

## Results

An idle 32-core virtual machine with one disk and default settings; `365c038b` and the new code alternately, three times each. The
load is `shoal bench` for 2 to 5 s, with no error or wrong answer. The new code also has [vector AES](aes-gcm.md) and 16 read threads,
but lacks the two later changes below. Its second run lost 47 s of CPU time to the host.

| Load | Before | After |
|---|---|---|
| One set, 1,500 connections: publishes/s | 5,992; 5,858; 5,282 | 13,118; 14,313; 13,839 |
| The same: lookups of missing names/s, one request each | 39,829; 36,621; 32,413 | 128,524; 167,186; 127,325 |
| The same: small files opened and read/s | 18,349; 16,256; 14,138 | 53,176; 46,701; 52,538 |
| One set, 16 writers: files of 1 MiB/s | 306; 282; 237 | 442; 470; 478 |
| The same with 1,200 writers | 212; 203; 185 | 420; 309; 417 |
| One client: p50 of a publish, ms | 2.33; 2.29; 2.92 | 2.56; 2.20; 2.36 |
| 12 servers, `mixed` through the library: publishes/s | 11,522; 11,274; 10,778 | 13,009; 8,625; 11,761 |
| Its machine CPU for an operation, µs | 717; 719; 758 | 890; 1,021; 911 |
| The same at 5,000 operations/s, µs | 1,540; 1,545; 1,561 | 1,810; 1,825; 1,788 |
| Its p99, ms | 18; 20; 18 | 31; 36; 41 |

The threads alone, in one run on a loaded machine with tmpfs: 3,850 publishes a second became 9,020, and the loop's CPU time for each
fell from 230 to 98 µs. The loop is the limit again. Its profile is flat: a quarter applies commands, and a ninth is in `operator new`.

## A wrong guess: saturation alone justifies threads

The first rule used threads whenever the loop took 85% of a core. The last four rows show its price: the leaders of 12 servers with
a few dozen connections started their threads, and the machine used 17% to 24% more CPU time for little gain. Small frames on few
connections already share their system calls. The rule now also requires 256 active connections, or 384 MiB/s.
These thresholds separate the loads above, and were not tuned. With them, `mixed` started no socket thread in a run at 17,800
operations a second on a loaded machine. The idle machine's runs were not repeated.

## The load generator's allocator

`mixed` through the library was half as fast with 1,024 clients as with 256. tcmalloc's central free lists and their locks were 44%
of the load generator's profile, because all thread caches share 32 MiB. `shoal bench` now raises that limit to 1 GiB. This
changes the measurement, not the library, which uses its application's allocator.

| Load generator's CPU for an operation, µs, on a loaded machine | 32 MiB | 1 GiB |
|---|---|---|
| 256 clients | 337 | 321 |
| 1,024 clients | 532; 774 | 250; 279 |

## Reads in flight

A server has up to 16 read threads in place of 2. They start on demand. At 8 ms a read, that raises the computed limit from 250 to
2,000 reads a second. On the fast disk of a loaded machine it gained nothing: 64 clients read 5,018 and 5,421 cold files of 128 KiB a
second before, and 4,632 and 4,499 after. The second build also had the stricter rule for socket threads.

## The cost of the checksums

These are shares of a saturated leader's CPU time under publishes of 4 KiB. Neither justified a change.

| Checksum | Share |
|---|---|
| The index's key checksum, with its lookups | Under 0.5%, on a background thread: `prepare_layer_batch` has 0.86%, of which sorting is 0.40% |
| Payload checksums | A part of the 1.35% of all XXH3 over 240 bytes. `hash_bytes` already passes all such input to the library that dispatches by CPU |

## No trigger by throughput

The threads also started at 384 MiB/s. Three servers on one file system then used up its reserve: `shared-file-system-overfills` stalled in 4 of 4 runs, and in 0 of 4
without the threads. Two read threads, or a quarter of the limit on proposed bytes, did not help. That trigger is deleted.

`SHOAL_TEST_SOCKET_THREADS` now forces the threads on, and the variant `threads` of that test stalled with it. A trace of each measurement of the disk showed two causes.

| Cause | Trace | Fix |
|---|---|---|
| Requests reserved their space at their arrival, and then waited for the limit on proposed bytes. A reservation counts once, but three servers wrote it. The threads only delivered more requests at a time | The leader proposed 25 MiB after its usable space had reached 0. The reserve is 40 MiB | The last stage but one checks the reservation against the current space. 4 of 4 parallel runs passed, with at least 19 MiB free |
| A member lagged, and nothing charged its backlog | It was 70 MiB behind when the set filled | That check also counts the bytes that a live member has yet to apply, while it makes progress. Only a unit test forces this |

A member that returns from an outage, or is rebuilt, still acts like another program's files. Two rules for it were rejected on paper.
Counting a stalled backlog makes a nearly full set wait for a hung follower on a disk of its own.
A member that stops its catch-up at half of the reserve might never reach the removal that frees its disk.
