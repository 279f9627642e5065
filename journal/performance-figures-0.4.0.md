# Figures of release 0.4.0

These are from the machine and with the [method](../docs/performance.md#method) of the current figures.

## Main job and writes

```sh
sudo scripts/compare.sh shoalfs groups=job seconds=20 drop_caches=0 write_behind=1   # also with directory_cache=1
# On two mounts with -o write_behind, A and B, of `shoal cluster up --servers 12`:
shoal bench publish --mount A --mount B --clients 1 --depth 5 --duration 3
dd if=RANDOM_FILE of=A/file bs=8k count=14900 conv=fsync              # count=1500 for 69df01d
shoal bench create --mount A --mount B --clients 1 --count 1 --files 0 --file-size 1GiB --seed 1 --record R --defer-verification
shoal bench cold-read SAME_OPTIONS --resume                           # the servers' page cache is warm
shoal cp --config client.toml RANDOM_FILE shoal:/file
shoal bench mixed --config client.toml --large-file-size 4MiB --depth 5 --clients 128 --duration 5
```

Release 0.4.0 at commit `e070486` and release 0.3.0 (`69df01d`) ran alternately, three times each, without an error or a wrong answer. A cell gives the median and the range.
The virtual CPUs together waited at most 18 s for the host in a run of 93 to 121 s, except for 83 s in the run with the slowest main job of `e070486`.

| Workload | Figure | 0.4.0 | 0.3.0 |
|---|---|---|---|
| Main job: 8 mounts, 128 threads, growth and a killed leader | Publishes/s | 3,613 (3,010 to 3,620) | 2,794 (2,732 to 2,938) |
| | Machine CPU for an operation, µs | 2,806 (2,790 to 3,037) | 3,195 (3,094 to 3,246) |
| | Longest stall, ms | 301 (240 to 339) | 1,328 (1,141 to 1,471) |
| The same with `directory_cache` | Publishes/s | 3,878 (3,703 to 4,121) | |
| | Machine CPU for an operation, µs | 2,424 (2,351 to 2,483) | |
| | Longest stall, ms | 398 (203 to 453) | |
| One thread | Publishes/s | 336 (329 to 348) | 283 (261 to 298) |
| `dd bs=8k` | MB/s | 69 (64 to 72) | 4.0 (3.2 to 4.0) |
| One stream of 1 GiB | Write, MiB/s | 572 (552 to 580) | 111 (108 to 123) |
| | Read, MiB/s | 1,253 (1,135 to 1,266) | 1,236 (1,233 to 1,247) |
| `shoal cp` of 1 GiB | MiB/s | 547 (223 to 561) | 122 (114 to 127) |
| The main job's mix through `libshoal`, without faults | Publishes/s | 9,773 (8,411 to 9,881) | 9,176 (8,258 to 9,194) |
