# The tree commands acted on another file than their operand

Found by a model that tested the library and the tree commands independently: `path-resolved-to-other-directory` and `file-mount-point`. They used a
covered working directory, `/proc/PID/root` and a bind-mounted file.

**Cause.** The operand was replaced by its canonical path, which the kernel can resolve differently. Only a directory counted as a mount point.

**Fix.** The kernel opens the operand's directory once. The host side uses that descriptor, and the volume side its inode id, so a stale `getcwd` has
no effect either. A mount that `/proc/self/mountinfo` lacks, and a mount point that covers a file of a volume, are refused.

**Tests.** The two fault tests.
