# A starved leader kept leading

## Problem

A leader that was stopped for 200 of every 250 ms, under one publish every 20 ms, did not hand over in 45 s, and the status did not name it.
The mount made 8 publishes a second instead of 40, with a p99 of 210 to 230 ms instead of 10. The stops stand for stolen time or a throttled cgroup; neither was tried.

## Cause

The handover for load requires a loop that is 70% busy, and a late wakeup counts as waiting. The comparison of links subtracts a member's loop delay.
The link probes did not even start, because the leader sends its heartbeats when it resumes, and their replies are then prompt.

## Options

| Option | Verdict |
|---|---|
| Count a late wakeup as busy time | Not built. It misses a leader that is starved for less than 70% of the time, and names nobody |
| Compare the members' timer delays | Not built. A leader's own long iterations delay its timers too, and would do so on its successor |
| **Compare the time that a loop waited beyond its timer** | Chosen, as the slow cause `cpu`. Two late heartbeat ticks start the probes, which have a timer of 5 ms on every member |

A host that delays all members marks none. A leader without late ticks pays nothing.
