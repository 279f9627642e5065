# Running the mount's tests on Linux 6.1

## Method

1. Install Debian's `qemu-system-x86`. Unpack `busybox-static` and a `linux-image` package with `dpkg-deb -x`. This run used 6.1.197.
2. Build an initramfs with BusyBox and the modules `virtio_pci`, `9pnet_virtio`, `9p`, `fuse`, `loop`, `crc32c_generic` and `ext4`, with their dependencies.
   Its `init` mounts the host's `/usr` read-only by 9p in a tmpfs, and switches to that root. A second share carries jobs and results.
3. Start QEMU with `-accel tcg,thread=multi -cpu Westmere -smp 4 -m 8G -nic none`. Copy stripped binaries to their build paths in the guest.
4. Slow the guest's clock with `tsc=reliable clocksource=tsc tsc_early_khz=N`, where N is four times the host's frequency.
5. Servers need `O_DIRECT`, which this kernel's tmpfs lacks. Put `TMPDIR` on ext4 on a loop device, and bind such a directory over the fault tests' `TEST_DIRECTORY`.
   `/dev/shm` itself must stay a tmpfs.
6. Add the option `page_cache` to fault tests that map files, and compile their workloads on the host.
7. Run at most two tests at once. The mount tests had three servers instead of six.

The overloaded host gave the guest less than two cores, so most of the 365 mount tests and most fault tests were not run. Only the three tests named below ran on 6.12.124.

## Results

| Tests | Result |
|---|---|
| K90: `OwnChangesAreVisibleAtOnce`, `StoppedMountGivesNoStaleAnswer`, `QueuedAppendsKeepTheirPositionsWhileTheMountIsStopped/1`, `StatNeverGoesBackwardsDuringATruncation/0` | No hang was reproduced. Each passed once, in 11 to 34 s of the guest's time. Beside four other tests, the last one exceeded 90 s. The first two run 14 polling threads, and the last runs three, which fits slowness |
| K119: `RemoteChangesAreVisibleAtOnce` | Passed. It no longer counts requests, and `RequestCountsDoNotDependOnTheDepth` no longer exists. The promise checker's gap before 6.6 stays open |
| K69 | [Reproduced, and fixed for an unreadable file](bug-held-writeback-loses-stores.md), also on 6.12 |
| Nine `PageCacheTest` and three `QuietFileTest` cases of stores and cached reads | Passed, with that fix |
| `MappedStoresTest`, and variant 0 of `SentinelEvictionTest` and `SyncfsTest` | 22 of 23 passed |
| `NewMappingAfterALazyUnmountNeedsAnOpenDirectory` | Did not finish, while the test and the mount stayed busy. From reading, `MADV_POPULATE_WRITE` of 6.1 repeats a failed read for ever. It passed on 6.12 |
| Eleven fault tests of `syncfs`, mappings and appends | Passed. `growth-discards-stores` had 20 rounds and 2,000 mappings |
| `syncfs-overlaps-kill-of-mount` | Failed. In a repeat that also read the files, each mount whose `syncfs` succeeded had saved the store. The test assumes that no writeback precedes its fault |
| `syncfs-returns-while-barrier-is-arming` | Showed [a bug of every kernel](bug-process-exit-fails-barrier.md), and was not repeated |
| `cached-read-mixes-two-writes` | Failed. That is the known issue before 6.6 |
| `direct-read-ends-during-writeback` | No verdict. From reading, it needs `mmap` of a descriptor with direct I/O, which 6.1 lacks. On 6.12 it had not finished when the run ended, which is not diagnosed |

## In CI

`scripts/run-on-kernel.sh` automates steps 1 to 4, with one change. A slowed clock still runs while the host starves the guest, so a loaded host would cause timeouts.
QEMU's `-icount` advances the clock by instructions instead, but runs all cores on one thread.

| Setting | Result |
|---|---|
| 1 ns for each instruction, one core | `growth-beside-recall-kills-users-of-mapping` had no verdict after 18 minutes |
| 1 ns, two cores | `writeback-during-arming-disables-mappings` showed its bug |
| 2 ns, four cores | The growth test showed its bug after 24 s of its 60, and 6 minutes of the host. With parallel cores and a slowed clock it took 3 s, and 80 s |
| 2 ns, two cores, Linux 6.1 | The kernel hung while it started the second core, also with `tsc=reliable`. So it gets one |
| 2 ns, two cores | `exec-after-asynchronous-read-deadlocks-mount` showed its bug |
