# Profile-guided optimization

## Problem

A server's [profile is flat](group-commit.md), and under a light load each request runs with cold caches. No single function is worth rewriting, but the layout of all of them matters.

## Result

An idle 32-core EPYC virtual machine, three alternating runs of `scripts/measure-server-cost.sh`, and of the main job on 8 mounts for 6 s without growth.

| | Default build | `scripts/build-optimized.sh` |
|---|---|---|
| CPU µs of three servers for a publish, at 1,500 a second | 627, 548, 598 | 541, 532, 523 |
| Its p50, ms | 6.8, 5.9, 6.6 | 5.9, 5.9, 5.8 |
| Peak of one set, publishes/s | 12,118; 11,216; 11,606 | 14,742; 13,262; 14,213 |
| The leader's loop at the peak, µs a publish | 82, 89, 86 | 68, 75, 70 |
| Main job, publishes/s | 3,917; 4,065; 3,980 | 4,442; 4,360; 4,159 |

The virtual CPUs waited 10 and 13 s for the host in the first and third pass of the default build, and 1 to 8 s in the others, so the gain in the first row may be less than 11%.
The training ran no mount, so the main job is a load that it had not seen. The script took 150 s after a default build had filled the compiler cache.
An earlier series gave 588 and 511 µs, and 25% more at the peak. ThinLTO is included; [by itself](loop-cpu.md) it gains about 3%.

**The targets of 450 µs and 20,000 publishes a second are missed.** The latter needs a leader's loop of 50 µs, of which applying alone takes about 30.

## Options

| Option | Verdict |
|---|---|
| **Record the profile while building the packages** | Chosen. It always matches the source, and needs neither root nor FUSE. Two builds of one commit differ, because their profiles do |
| Commit a profile, and use it in every build | Not built. It is a binary file that each change outdates, and replacing it rebuilds everything |
| Also optimize the modules of the client and the mount | Not built. Their training needs `/dev/fuse`, and code that it misses is optimized for size |

The tests run the default build. Only `scripts/check-package.sh` runs the optimized one.
