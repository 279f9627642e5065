# `link` in the root stalls the mount for 1 s

Open. Found by a model that tested the fix for zero link counts independently. It is a regression of that fix, which replaced a spurious `ENOENT`.

**Trigger.** A mount unlinks a file's second name, another mount renames the first, and the first mount links it. All names are in the root.

**Probable cause.** The refresh of the link count needs the root's lock, which the LOOKUP's caller holds until `kRootTimeout`.

No fix was tried, and it has no test.
