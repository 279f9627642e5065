# Gateways and alert rules

## Problem

Sequencers and laptops cannot mount the volume, and no Prometheus had ever evaluated the shipped alert rules.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Gateways | Samba and rclone on a mount. The tests read their configurations from the manual | Protocol servers of our own |
| Installation for tests | Extract the packages of Samba and Prometheus into the build directory | Installing them, which starts services on a developer's host |
| rclone | From conda-forge | Debian's builds, which have no `serve s3` up to 1.75.2 |

## What the trials showed

Neither gateway showed a bug in the volume. One measurement each, at a load average near 200:

| Trial | Result |
|---|---|
| An S3 overwrite whose client is killed | The key is gone, with its earlier content |
| An S3 listing of 20 files of 10 MiB | The gateway reads 200 MiB, at every listing |
| 300 SMB uploads of 4 KiB | 2.9 s into an empty directory, and 6.4 s beside 5,300 entries |
| Renaming a file that an SMB client is writing | A sharing violation through Samba, and success through another mount |

`promtool check rules` accepted all 20 rules, but running them showed three faults:

- With every server down, no critical alert was active: the rule for the configuration store needed some server's samples.
- `ShoalProcessUnresponsive` ended after an hour of outage, with its range. Both rules now continue from their own `ALERTS` series while the target exists.
- `ShoalScrubStalled` was pending on every new, healthy server until its first pass.
