# A revival left a rename between sets half done

**Found by** a model that read the documentation (the rest of K3).

**How it showed.** In `durability/revival-leaves-file-without-name` an old file had neither name, and no command could reach it. A file that was renamed the other way
had two names and one link, so the removal of either name freed it. A model that tested the operator's tools independently found that a directory
whose inode alone was on the revived set kept its old parent id, so calls below it on a mount timed out with `ESTALE`.

**Cause.** The other set discards its intent and the removed entry once a majority of the revived set has committed.

**Fix.** `shoal fsck --repair`, which ends the revival procedure, acts on the confirmed findings of the check. It names unreachable files and directories in `/lost+found`,
raises link counts, and leaves each directory one name. Each repair is a transaction of existing steps, and requires that the inode is unchanged since its check.
It never lowers a link count. A file without a name keeps its link count, so no collector frees it before the repair.

| Rejected by reasoning | Why |
|---|---|
| Commit only when every voter has the step | One stopped server would stop renames, against the fault model |
| Keep both steps until every voter of both sets has them, and repeat them after a revival | The records grow for the whole outage, and a step can depend on a lost `mkdir` |

**Cost.** A repair takes one check of the namespace for each pass, usually two.

**Tests.** That script, and the scenarios `repair-of-split-renames` and `repair-of-unreachable-trees`, which run two repairs concurrently.
The script now runs the repair, accepts a name in `/lost+found`, and also checks the file with two names and that directory.

**Open.** Until the repair the file has both names or none: `durability/revival-splits-rename` is expected to fail. bug-removal-before-repair.md covers the removal of one of two names.
The entries of a lost wide directory cannot be removed, since a removal needs the directory. Their files get names in `/lost+found`, and `fsck` keeps reporting the entries.
