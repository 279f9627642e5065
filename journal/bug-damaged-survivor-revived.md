# A revival continued from a survivor that had lost its log

Found by a model that tested durability independently: `revival-erases-damaged-survivor`. The rebuild found a damaged index block. The survivor
restarted empty, revived the set again, and deleted the last copy of 500 files.

**Cause.** Each start repeated the revival without comparing the log with the one that the administrator had accepted.

**Fix.** The survivor revives only while its log reaches the recorded `survivor_last_index`.

**Cost.** The set stays unavailable, with its files on the survivor's disk.

**Test.** The scenario `damaged-survivor`.
