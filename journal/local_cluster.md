# Local clusters: addresses and process identity

## Problem

`shoal cluster up` starts up to a thousand detached processes. Tests run several clusters at once, kill
processes, and restart them at the same addresses. Two things must hold: a node's address stays free while it is
down, and `down` never signals a process that is not a node.

## Addresses

| Option | Verdict |
|---|---|
| Bind port 0 and keep the port | Rejected on paper. The port is in the ephemeral range, so any outgoing connection can take it while the node is down |
| Probe random ports of 127.0.0.1 below that range | Rejected on paper. Holding the probe sockets closes the race between two starts, but not the one between a start and another cluster's stopped node |
| A registry of ports in a shared file | Rejected on paper. It is state outside the cluster's directory, and it goes stale |
| A random host in 127.0.0.0/8, and probed ports from 20000 | Chosen. Two clusters share a host with probability 1 in 16 million. The probe only has to avoid wildcard listeners |

## Process identity

A pid in a file can be stale, a zombie's, or reused. Comparing `/proc/PID/cmdline` handles those, but depends on the
file's content, which a test or a person may edit. Instead the node locks its pid file, and `F_GETLK` returns the holder's
pid. The kernel drops the lock at exit, before the process is reaped.

A process that was sent SIGKILL a moment ago still holds its lock. `up` therefore does not decide once what to
start: it rechecks every 50 ms until every node answers.

## Measurements

One run on a 32-core virtual machine that other jobs kept at a load average of 37 to 50, with an empty volume.

| Step | Time |
|---|---|
| `cluster up`, 12 servers | 0.7 s |
| `cluster up`, 1,000 servers | 12.5 s |
| `status` | 0.07 s |
| `cluster grow`, 40 servers | 2.5 s |
| `cluster down`, 1,043 processes | 1.3 s |
| `cluster up` again | 12.9 s |

The idle cluster of 1,003 processes had 26.6 MiB resident and 6 threads a process, and used 2.7 cores over 5 s.
