# A leader with a hung disk stayed while its set only read

Found by a model that tested the storage engine independently: `hung-disk-blocks-reads`. Reads timed out after 60 s beside two healthy followers.

**Cause.** Only log writes were timed.

**Fix.** A read that has been the leader's oldest for 2 s counts as a slow sample, and the leader hands over. Time in the queue does not count.
The script's reads now take 3.1 s.

**Cost.** The rule compares no members, so reads that stall on all disks also cause handovers. Like the rule for writes, it needs all three members up.

**Test.** The scenario `read-from-hung-disk`.
