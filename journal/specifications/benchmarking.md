# Benchmarking: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/benchmarking.md) has the overview.

## Options

`shoal bench --help` lists the options and their defaults.

- Each client has one operation in flight. The limits are 100,000 sessions, or 4,096 clients on mounts.
- With `--mixed-sizes`, 60% of the small files have 128 bytes to 4 KiB, 30% up to 32 KiB, 9% up to 256 KiB and 1% up to 4 MiB.
- With `--zipf X`, the item of rank r has the weight 1/r^X.
- `--depth` is at most 100. A task directory of `pipeline` adds one level.
- `--resume` needs the same `--seed`, `--clients`, `--files`, `--directories`, `--zipf` and file sizes. With `--shared-directory`, the seed comes from the record.
- `--histograms` adds `latency_histogram` and `publish_latency_histogram` to each item of `series`, as pairs of an upper bound in ms and a count.
- `--series FILE` appends a JSON line as each second ends: both histograms, the failures, the longest stall, and the cumulative count and milliseconds of each kind of call on mounts.
- `--rate-factors 1,2,4` multiplies an open loop's rate by each factor for `--step-seconds`. The last factor stays.
- `--operations N` starts no iteration once the clients together have started N timed operations.
- `--assume-directories` skips the lookups of the directories before the timed phase. They must exist.
- The first SIGINT or SIGTERM ends the timed phase, and the verification and the result follow as usual. A second signal exits at once.

## Many machines

Run one process on each machine, with the same options:

```sh
shoal bench tasks --mount /mnt/0 --mount /mnt/1 --shared-directory projects --projects 300 --depth 8 \
  --mixed-sizes --clients 8 --client-rate 0.75 --start-at 1800000000 --duration 60 --histograms --json
```

The processes make the missing directories and inputs, and reuse those that exist. At depth 4, project 7 has its input in
`projects/project-7/level-3/inputs`, and the outputs of all processes in `projects/project-7/level-3/level-4`.

Each process has its own random seed, which is part of its file names. It verifies only its own files, and does not list the
shared directories. `--cleanup` deletes only its own files. Every workload except `list` accepts `--shared-directory`.

`scripts/scale.sh shared-paths` runs `tasks` on a local cluster. It prints the server requests of a task, and the busiest set's
requests over the median set's.

## Method

**Clients.** The result's `target` names one of three kinds.

| Target | A client is |
|---|---|
| `mounts` | A thread that makes blocking system calls on whole paths. Clients use the mounts in rotation |
| `libshoal` | A thread that makes the blocking calls of [the C library](../../docs/library.md) on whole paths. Clients use `--threads` instances of `shoal_client` in rotation, and at least two |
| `internal sessions` | A separate session of the internal client. The sessions of one thread share an event loop and its connections. They address directories by inode id and resolve no path. Use them to load servers: no application can make these calls |

**Data.** A file's directory, names and content are functions of the seed, its writer and its sequence number. The
content is incompressible, and any client can recompute it, so the expected state takes a few words for each writer.

**Closed and open loop.** In a closed loop a client starts an operation when its previous one returns. That measures the
peak rate, but hides delay, because a stalled system receives fewer operations. With `--rate`, each client has a Poisson
schedule that is independent of the answers, and latency counts from the scheduled time. Take latency from an open
loop, and check that `unstarted_count` is near zero: otherwise the system, or the number of clients, is too small for
that rate.

**Checks.** "Another client" is the next session or the next mount. With a single `--mount` it is the same mount, so
reads may come from the page cache and coherence is not tested.

| When | Check |
|---|---|
| Every timed operation | Its result: presence, size, every byte that was read, the exact set of names in a listing |
| Around a sample of publishes | Another client finds the name missing just before, which fills any cache of missing names. Just after, it finds the right size and content, and no temporary name. These checks add load but are not timed |
| After the timed phase, and in `verify` | Another client checks every acknowledged file in the same way, and lists every directory: each expected name once, and no other |

A *wrong answer* contradicts the expected state: wrong size, content or listing, detected corruption, or `ENOENT`,
`EEXIST`, `ENOTDIR`, `EISDIR` or `ENOTEMPTY` from a call that must succeed. Any other failure is an *error*. After a failure,
the file may be in any state and is not checked again. The first 20 failures are printed with their paths.

## Result

Progress goes to stderr once a second, and the result to stdout.

| JSON field | Meaning |
|---|---|
| `operation_count`, `operations_per_second`, `bytes_per_second` | Operations that started and succeeded within the timed phase |
| `p50_ms`, `p99_ms`, `p999_ms`, `max_ms` | Latency of all operations that started in it, including those that failed or finished later. Quantiles are rounded up by at most 1.6% |
| `operations` | The fields above for each kind of operation. `operations.publish` is the main job's figure |
| `longest_stall_ms` | The longest that one operation took from its actual start. In an open loop, `max_ms` adds the time behind the client's earlier operations |
| `longest_outage_ms` | The longest that an operation waited while no operation of any client succeeded |
| `unstarted_count` | Open loop: the expected number of operations that were overdue at the end |
| `error_count`, `wrong_answer_count` | Of all phases |
| `verified_file_count` | Files that passed the final check |
| `machine_cpu_us_per_operation` | Busy time of all cores during the timed phase, from `/proc/stat`. It includes local servers and mounts, and unrelated programs |
| `process_cpu_us_per_operation` | The part of it in the load generator and the library |
| `series` | For each second: `end_seconds`, `operations_per_second`, `p99_ms`, `max_ms`, `longest_stall_ms`, `error_count`, `wrong_answer_count` |
| `workload`, `target`, `directory`, `seed`, `client_count`, `depth`, `offered_operations_per_second`, `start_unix_seconds`, `duration_seconds` | The run's parameters |

## Everyday programs

The group `programs` of `scripts/compare.sh` times 23 whole programs on a mount, and checks their results.

```sh
sudo scripts/compare.sh local moosefs shoalfs groups=programs
sudo scripts/compare.sh shoalfs groups=programs programs=import,rsync              # some programs
sudo BASELINE_SHOAL=old/shoal scripts/compare.sh baseline shoalfs baseline shoalfs groups=programs   # alternating runs
```

The first run installs Debian packages and builds 400 MB of inputs in `build/program-inputs`.
[Performance](../../docs/performance.md#method) describes the systems. MooseFS runs with `fsync` on and its default 1 s caches.
The system `local` is the file system of `TMPDIR`, with a warm page cache.

The *tree* is 1,716 Boost headers in 156 directories. The *packages* are NumPy, pandas and SciPy, without their tests.

| Name | Program |
|---|---|
| `import` | 8 Python processes import `numpy`, `pandas` and `scipy.stats` from the mount |
| `reference` | 8 processes read one 128 MiB file in 8 KiB calls |
| `seek` | Python calls `seek` and `read(100)` at 5,000 random offsets of that file |
| `mmap` | 8 processes each map that file 10 times, and read 1,000 random records of each mapping |
| `snakemake` | Snakemake runs 201 jobs on 8 cores |
| `venv` | `python3 -m venv`, then `pip list` from the new environment |
| `hdf5`, `zarr` | Python reads a 32 MiB array of 512 chunks and writes another |
| `samtools` | 200 calls of `samtools view`, each on one region of an indexed BAM file |
| `sqlite` | 200 transactions and 200 range queries on 100,000 rows |
| `untar`, `tar` | `tar` extracts the tree, or archives it |
| `clone`, `status` | `git clone` and `git status` of the tree |
| `rsync` | `rsync -a` of the tree from the local disk |
| `cp` | `cp -a` of the tree within the mount |
| `make` | `make -j8` compiles and links 201 C files |
| `grep` | `grep -r` in the tree |
| `ls`, `du`, `find` | `ls -lR`, `du -a` and `find -mtime` on the tree and the packages |
| `chmod`, `rm` | `chmod -R` and `rm -rf` of the tree |

1. One mount writes the inputs under a project directory six levels deep, and stays mounted. The script then waits `seconds` (3).
2. Each program runs as the user `nobody` on a new mount, whose caches are empty. The mount's daemon runs as root.
3. The first mount reads what the program wrote. That, or the program's output, must match a run on the local disk.

| Row | Meaning |
|---|---|
| `wall s` | Elapsed time, including about 10 ms to start the program |
| `mount CPU s` | User and system time of the mount's daemon in that time, in steps of 10 ms |
| `kernel requests` | ShoalFS only: FUSE requests that the mount answered. The log on stderr has them by operation |
| `server requests` | ShoalFS only: requests that all servers counted, those between servers included. The log has them too |
| `time / moosefs` | The geometric mean and the maximum of the programs' times over MooseFS's. Below 1 is faster |

`WRONG` marks a wrong result, and `ERROR` a program that failed or took over 300 s. The ratios omit such programs.

## The demo

`scripts/demo.sh` runs these steps on a local cluster under `TMPDIR` (default `/var/tmp`), and always deletes it.

1. Start 12 storage servers, 3 configuration servers and two mounts. Without access to FUSE, it says so and uses only the
   library.
2. Measure the peak rate of `publish` into one directory: through the library for 5 s, then through the mounts for 3 s,
   with at most 100,000 files each.
3. Run `mixed` in an open loop through both at once: the library at a quarter of its peak rate, the mounts at half of
   theirs, each at most 8,000 operations a second.
4. Under that load, add 3 servers, kill a leader, wait for the rebalance, and restart the killed server.
5. Check every file and run `shoal fsck`.
6. Kill every process with SIGKILL, restart them, verify every acknowledged file, and run `shoal fsck` again.

SIGKILL leaves the kernel's page cache intact, so step 6 tests recovery from a crash, not from a power loss.
