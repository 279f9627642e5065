# File times and wrong clocks

## Problem

In 0.2.1 a file time was a value of the set's logical clock, which is the greatest of the leader's wall time and every
timestamp seen. With libfaketime we set one leader's clock 10 years ahead for 2 s. Files that were created afterwards were
dated 2037, also after restarts. Listings and transactions need a clock that never decreases, so it cannot be set back.

## Which wall time a leader uses

| Option | Result |
|---|---|
| The configuration leader's clock | One clock again, and absent while the store is down. Rejected on paper |
| Limit the clock's rate against the monotonic clock | Misses a clock that is wrong from the start. Rejected on paper |
| A leader with a wrong clock hands over | Two members cannot tell which is wrong, and the first entries are already dated. Rejected on paper |
| The median of the members' clocks (chosen) | No new message: replies to Raft calls carry the clock |

A one-way sample looks 3 s behind after a 3 s pause of the receiver, for both followers at once. Samples therefore come
from replies, which bound the peer's clock on both sides. The leader takes the value in that range that is closest to its own.

With one member down, a reference chooses between the two clocks. It is the last agreed time, which heartbeats carry, or
the median of all servers, which the controller sends. It may be delayed, so it is never used as the time itself.

The first version sampled only heartbeat replies. A new leader then had no sample at its first heartbeat, and made its own
wrong clock the reference: 19 of 120 seeds of `wrong-clock` failed, all with the store down. Votes are now sampled too.

## Recovery

| Option | Result |
|---|---|
| Set the logical clock back | Needs every set and client stopped, and a rewrite of every stored timestamp |
| File time is the agreed time alone | Loses the order of an input and its output on sets whose clocks differ by more than a commit takes, which `make` needs |
| A second clock in every request, decision and report | Right, but doubles the timestamps of every message |
| File time is the timestamp less an offset (chosen) | The offset is 0 on a healthy volume, so nothing more is stored or sent |

Offsets are multiples of 4 s, so sets that agree within 0.5 s compute the same one without talking to each other. Rounding
up skips the clock ahead, and two sets that disagree would do that in turn with every request. A set therefore skips at most once
in 30 s; between skips its offset is exact.

The change time was also the version of cached content. It can now go back, so an inode stores its last timestamp too, but
only where the two differ.

Times that 0.2.1 has stored stay as they are. They cannot be told from times that a user set, and the true ones are unknown.

## Result

Six servers, libfaketime, the volume that 0.2.1 had moved to 2037: after the upgrade, files that were created while a
leader was again 10 years ahead had the true time, the status named the server, and a rewritten file of 2037 got the true time.

## Suspension

`std::chrono::steady_clock` is `CLOCK_MONOTONIC`, which stops during a suspension. The event loop now reads `CLOCK_BOOTTIME`.
Its kernel timer is still monotonic, so a timer can fire late after a resumption. Leases are compared with the clock on use.
