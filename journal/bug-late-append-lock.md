# The watchdog's search for a descriptor can outlast the size

**Problem.** In 4 of 147 runs of `AStoppedMountWithAppendDescriptorsUsesNoOldSize`, an append on the stopped mount failed without writing. All four ran in the same 5 s, in separate clusters.
The watchdog has 0.3 s to take the inode's lock, and first examined every descriptor of the host. So, by reasoning, other programs' descriptors or the load decided whether the append got `EBUSY`.

**Change.** The mount publishes the last thread that opened the file for writing. The watchdog searches that thread's descriptors first, and all processes only for the remaining files.
`mount/stopped-mount-finds-opener-of-appended-file` got `EBUSY` before. A watchdog that gets no CPU time for 0.3 s is still too late.
