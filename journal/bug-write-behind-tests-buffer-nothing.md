# Tests of `write_behind` buffered nothing

Found by a model that tested the mount independently.

**Cause.** A mount buffers no write to a file that is open for reading there. Three cases of `SyncfsTest` used `O_RDWR`, and `mount/enospc-outlasts-the-full-volume` kept a reader open. Its 64 MiB were also below the 256 MiB that buffering needs.

**Fix.** `SavesEveryOpenFile`, `UnmountSucceedsJustAfterTheLastClose` and `SentinelCausesNoEventInTheRoot` each write one more, write-only file. The fault test has 350 MiB, opens its reader once the volume is full, and first requires a write to return while the servers are stopped.
It loses no buffered write, because buffering ends before the volume is full. `mount/lost-buffered-write-fails-later-calls` covers the calls after a loss.

**Benchmarks.** By reading, `scripts/compare.sh write_behind=1` still buffers: `shoal bench` creates files with `O_WRONLY`. An everyday program that opens its output with `O_RDWR`, as HDF5 does, writes through.
