# Under root squash, group 0 passed an ACL

Found by a model that tested permissions independently: `squashed-group-zero-passes-acl`. A caller outside the mount's PID namespace with gid 0 read and overwrote a file of
root:root with mode 0660, if its ACL also named any other group. Its variant `refusal` shows the reverse: an ACL that excluded one group refused every such caller.

**Cause.** FUSE sends no supplementary groups, and `/proc` does not show that caller. The mount took it for a member of every group, and relied on the kernel's check.
But the kernel had granted the access through group 0.

**Fix.** Such a caller gets what its uid and primary group give. It gets more only if the kernel checks its real groups, and group 0 cannot be the reason for that verdict.
Where the mount repeats an outdated check of the kernel, unknown groups give nothing.

**Rejected.** Ignoring unknown groups altogether would refuse every container's job in a directory of `root:lab` with mode 0770.

**Cost.** A real member of the named group is refused if group 0 has the same rights.

**Not fixed.** A hidden caller with `CAP_DAC_OVERRIDE` and a uid other than 0 still passes as a member of a file's group: the kernel's verdict does not give its reason.
`root-squash-misjudges-hidden-caller` shows that, and its variant `group` the cost. Both are expected failures.
