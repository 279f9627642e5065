# Testing: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/testing.md) has the overview.

## Tests of one component

`tests/test_set/` runs validation, the state machine and the read path of one set on a map, without a log or a network.

`storage_test` runs the engine on the simulator's disk against a model, with torn writes, crashes inside disk jobs,
bit flips and full disks, and on a real disk with RocksDB. `SHOAL_STORAGE_SEED_COUNT` sets the number of model runs
(100 by default). `log_frame_fuzzer` and `checkpoint_batch_fuzzer` cover the parsers.

`raft_test` runs scenarios and 100 seeds of random faults. `lease_model` runs the production servers and clients in the simulator, and counts their requests.

```sh
SHOAL_RAFT_SEEDS=1000:5000 build/bin/raft_test --gtest_filter='*Linearizable*'    # SHOAL_RAFT_LOG=1 prints the logs
ninja -C build lease_model && build/bin/lease_model --servers 400 --clients 12000 --depth 6 --rate 0.05   # about 2 minutes and 3 GiB
```

The targets `raft_benchmark`, `storage_benchmark`, `transport_benchmark` and `activity_benchmark` each measure one component.

### Workloads

| Workload | Operations | Check |
|---|---|---|
| Namespace, 2 to 5 clients | Create, mkdir, symlink, link, unlink, rmdir, rename, chmod, lookup, stat, list, read, write, append, truncate, punch a hole, and set and get extended attributes, on 2 to 8 names a directory. Data lies around chunk boundaries. Some files stay open, with read-ahead | Linearizability |
| Readers, up to 2 | The same few lookups and reads, again and again, from leases | Linearizability |
| Locks, up to 3 clients | Shared and exclusive locks on two ranges of one file; read, write and sync under them | No conflicting holders, no refusal without a holder, and each holder reads what the previous ones wrote |
| Publish, up to 3 clients | Create, write, sync and rename files of up to 2 MiB; read, list and delete those of others | Each answer against the stages that its file was in |

A seed also draws the number of sets (1 to 4), the widening threshold, clock drift, and storage sizes small
enough to reach compaction and rebuilds.

### Faults

Each seed enables its own subset, and injects 4 to 24 of them during bursts of operations.

| Kind | Faults |
|---|---|
| Processes | Crash, planned stop, pause and saturation of a server; crash and pause of a client; outage of a whole set or of the configuration store |
| Power | One machine, one set or all machines, also between two writes of a disk job. Unsynced data is kept, dropped, or torn at 512 or 4,096 bytes. Unsynced directory operations and index batches are dropped |
| Network | Isolation, one-way partitions, connection resets; lost, repeated and reordered messages. Chosen request types are delayed by up to 3 s, repeated, or followed by a crash |
| Clocks | Rates 9.9% apart; wall clock jumps of up to 2 hours either way |
| Disks | Stalls, failed sync, full, flipped bits, damaged index, unreadable segments, wiped, destroyed. Restored from a copy or a snapshot: with or without a reboot, on a former host, and beside a lagging member |
| Configuration | Growth, drain and its cancellation, replacement of a member, conflicting changes; addition, removal and move of a configuration server |

In each Raft group only one server loses durable data, as in the [fault model](../../docs/guarantees.md#fault-model).
A restored disk counts in the set that its server belongs to at that time. The scenarios `restore-in-another-set` and
`restore-in-damaged-set` check that.

### Checks

The checker searches for an order of the operations that respects real time and a sequential reference file
system. The namespace and each file's data are searched separately. Times are not compared. Each operation is
one atomic step, except:

| Operation | Steps |
|---|---|
| Timed out | Takes any of its steps before it returns, and none afterwards |
| Its client was killed | May take effect at any later time, or never |
| Lookup | The name, then the attributes |
| Read | One for each chunk |
| Write beyond the first chunk | One for each later chunk, then the first chunk and the size. Bytes beyond the file size are invisible until then |
| Listing of a wide directory | May omit a concurrent change, and then omits all later ones of that client and of those names |

A search that visits 20,000 states of one file starts again with a lookahead, which drops the states that cannot explain
a later read. A search that visits a million states fails its seed as undecided.

Once the faults end, every operation must succeed, rebalance must finish, every set must be healthy, and fsck
must be clean, with a scrub and a comparison of replicas. Then everything is deleted, and every set must report
0 stored bytes.

### Directed scenarios

A directed scenario forces one race or fault that random seeds rarely reach. `tests/simulation/*_scenarios.cc` has them by subject, and `shoal_simulate --help` lists their names.

| Promise | Examples |
|---|---|
| P1 | `destroyed-replicas`, `power-loss-two-return`, `flipped-bits`, `rollback`, `full-disk` |
| P2 | `killed-file-rename`, `late-commit`, `opposite-renames`, `listing-across-growth` |
| P3 | `cut-off-reader`, `cut-off-writer`, `lost-recall`, `proxy-failover`, `change-after-timeout` |
| P4 | `server-with-old-layout`, `concurrent-changes`, `config-old-snapshot` |
| P5 | `leader-without-majority`, `diverged-state` |
| P6 | `config-store-down` |
| Stalls, in virtual time | `failover` (under 1 s), `killed-leader` (under 200 ms), `planned-stop` (under 50 ms) |

The `killed-*` scenarios kill one party at each request and reply of the operation in turn. Five consecutive
seeds cover the sender, the receiver, the whole set of either, and the client or configuration store.

### Safety rules

`src/base/common/safety_rule.h` names the rules whose absence only a rare race shows. `--disable-rule` takes one out.
`tests/simulation/CMakeLists.txt` pairs each with a scenario, and its test passes only if that scenario then
fails with the expected message (`--expect-failure REGEX`), on a seed that passes with the rule.

## Sanitizers

| Build | Checks |
|---|---|
| `address` | AddressSanitizer, LeakSanitizer, UndefinedBehaviorSanitizer and the assertions of libstdc++. LeakSanitizer cannot run in a mount that sees another PID namespace's `/proc` |
| `thread` | ThreadSanitizer. Debian's RocksDB is not instrumented, so accesses from its code are ignored |

Every process, including a server or a mount in the background, writes its report to a file of its own. The run
fails if there is one, even if every test passed, and prints the directory that holds them.

## Fuzzing

| libFuzzer target | Input | Check |
|---|---|---|
| `frame_parser_fuzzer` | A connection's bytes, split at any point | Accepted frames encode to a prefix of the input |
| `log_frame_fuzzer` | A log frame with valid checksums | An accepted frame encodes to the same metadata |
| `checkpoint_batch_fuzzer` | A batch of a rebuild with a valid checksum | An accepted batch encodes to itself |
| `set_request_fuzzer` | A sequence of requests to one set | Each is answered or refused |

They run with the `address` sanitizers. An input also fails if it takes 10 s or causes an allocation of 256 MiB.
`build-fuzz/runs/TARGET/` keeps the corpus and any failing input, which `build-fuzz/bin/TARGET FILE` replays.

The simulator also fuzzes whole clusters. It records a workload, and sends 600 of its requests again with random
fields changed. No server may crash, and every set must stay healthy. CTest runs 30 seeds.

```sh
build/bin/shoal_simulate --scenario corrupt-requests --seeds 1..1000 --jobs 8
```
