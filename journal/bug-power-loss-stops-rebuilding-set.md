# A power loss during a rebuild stops the set

**Found by** a model that recorded the release candidate independently, with power losses after it had erased a member. Open: `durability/power-loss-stops-rebuilding-set` is expected to fail.

**How it showed.** All three servers ran, but the set waited for `shoal confirm-disks`, which the manual excluded. The confirmation lost nothing.

**Cause.** After a reboot, no member can prove that its disk is current, so the election must be unanimous. An erased member has no log to compare. It is the state of `durability/reboot-stops-degraded-set`.

**No fix was tried.** If one of the two disks was restored from a copy, an election without consent would silently drop the changes that only it and the erased disk had.
The manual and the known issues now name the case. The test forces it by erasing the disk while all members are stopped.
