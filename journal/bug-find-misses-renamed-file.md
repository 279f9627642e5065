# `shoal find` missed or repeated a renamed file (K46, partly open)

Known from the design of the search. The command exited with 0.

## A rename within a directory

Found by reading. This is how pipelines publish their outputs.

**Cause.** A directory's listing is atomic, and its files are tested by inode. But a batch omits an inode that is locked, leased to a writer or has a large ACL.
The search then looked it up by its listed name, and took a missing name for a removed file.

**Fix.** It asks by inode, and by name only if that is gone. A purge counts such a file as spared.

**Test.** The scenario `search-beside-rename`.

## A move between directories (open)

The directories are listed at different times, so a file can leave an unlisted one for a listed one, or the reverse. `find-misses-moved-file` forces both, and is expected to fail.

| Attempt | Result |
|---|---|
| Fail if a directory's modification time is after the start | Built. The script passes, but beside one job that published by rename in one of 200 directories, 20 of 20 searches exited with 1. It also takes a `stat` of each directory |
| Fail only after a move between directories | Not built. It needs a new time in each directory and share. A job that publishes from a staging directory would still fail every search |
| List changed directories again, and drop repeated inodes | Not built. The memory would grow with the matches, which can be billions, and a file that moves during the second pass is still missed |
| Read all directories at one timestamp | That is `--snapshot`. It needs history on every set, which only an administrator can start |

A purge loses nothing by it: it spares a moved file, and the next run finds that.
