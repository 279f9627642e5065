# A revival leaves a rename between sets half done

**Found by** a model that read the documentation (the rest of K3). **Open.**

**How it shows.** In `durability/revival-leaves-file-without-name` a file from before the survivor stopped has neither name. Its inode is intact, but no command can name it.

**Cause.** The other set discards its intent and the removed entry once a majority of the revived set has committed.

**Options.** They were compared by reasoning, and none was built.

| Option | Verdict |
|---|---|
| Commit only when every voter has the step | One stopped server would stop renames, against the fault model |
| Keep both steps until every voter of both sets has them, and repeat them after a revival | The records grow for the whole outage. A step can depend on a lost `mkdir`, or on a later change within the revived set, so it cannot always be repeated |
| `fsck` gives such an inode a new name, and corrects link counts | It would recover the data, and is the most promising. The steps `insert_entry`, `add_link` and `set_parent` suffice, but `fsck` changes nothing today |

**Test.** That script, which is expected to fail.
