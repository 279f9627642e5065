# Three commands acted on files that were not meant

Found by a model that tested the operator's tools independently.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `shoal cp` turned 2,300 files into over 64,000 after its destination was moved into its source | It compared the two only at the start | It refuses to enter a directory that it has written to. Cost: a set of those directories' ids | `library/copy-enters-moved-destination` |
| `shoal rm FILE/` removed the file | The slash was dropped | `ENOTDIR` | `operator/command-replaces-file-of-other-type` |
| `shoal backup --overwrite` replaced a FIFO or a symbolic link | It renames a temporary file | It refuses anything but a regular file | The same |

`shoal rm -f` with a missing parent on the host still fails, deliberately: the path may lack its `shoal:` prefix.
The same model saw a volume that was 56% full, mostly of index, become full by the upgrade. The changelog now says so.

A model that tested these fixes independently found that `shoal cp FILE NAME/` dropped the slash too. It now refuses, with the same test.

**`..` as text.** `shoal snapshot remove /missing/.. NAME` removed a snapshot of `/`. The project and snapshot commands, `locate` and `fsck --accept` normalized their path as text, which is also wrong after a symbolic link.
Their one check of a path now refuses `..`. Resolving it was rejected: these commands follow no symbolic link, so `/link/..` would still differ from the kernel's result.
The tree commands walk a path as the kernel does, and a mount looks up each name of `project=`, so both were right. `parent-component-selects-other-path` runs all of them.
