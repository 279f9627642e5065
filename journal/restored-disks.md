# Restored disks in the fault injector

## Problem

On `58808f9`, random seed 404230 failed: an `rmdir` never returned after the faults had ended. The first guess, a livelock
between removal and widening, was wrong. A trace of every request showed that set 1 had no leader, and the removal of a wide
directory needs every set.

| Time | Event |
|---|---|
| 0.61 to 0.64 s | The injector chooses server3 as the damaged server of set 3, saves its disk and schedules the restore |
| 1.50 s | server3 has been replaced, and becomes a spare |
| 1.86 s | The injector chooses server7 as the damaged server of set 1 |
| 2.54 s | server3 joins set 1, beside server7 and server8 |
| 3.18 s | server3 gets its disk from set 3, and so loses its replica of set 1 |
| 4.26 s | server7 is destroyed |

Set 1 lost two of three disks, which is outside the fault model. It must stay unavailable until an administrator revives it,
since server8 cannot know what the other two committed. The defect was in the injector: it checked its limit of one
damaged server for each set when it saved a disk, and not when it restored it.

## Options

| Option | Verdict |
|---|---|
| Let the last member continue by itself | Can lose acknowledged writes |
| Revive such a set at the end of a seed | The history check would have to allow lost writes |
| Skip the restore if the server is down or has left its set | Loses valid faults |
| Check the limit again at the restore, for the server's current set | Chosen. A server that is down counts in its last set |

## Result

Seed 404230 now skips that restore, so its passing proves nothing. `restore-in-another-set` and `restore-in-damaged-set` request
the two faults in either order. Without the check, each fails 40 of 40 seeds, 34 and 33 of them with an operation that never returns.

The change narrows a fault test, and no second reader has checked it.
