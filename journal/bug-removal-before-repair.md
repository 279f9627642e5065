# Removing one of two names after a revival freed the file

**Found by** a model that read the documentation (the rest of K3).

**How it showed.** In `durability/revival-leaves-file-without-name.early-removal` the remaining name gave `EIO`.

**Cause.** A revival can undo the removal of a name or the increment of a link count. The set of the inode has no record of that, and freed the file at a link count of 0.
The repair also trusted scans, which can miss a name that is being renamed. Only 16 repetitions and the change time, which the client updates after a rename, protected it.

**Fix.** No set frees an orphan whose id predates the last revival until the layout records a repair of that revival. A lookup returns a file that has a name and no link, and the repair restores the link.
Each set records when it last changed an entry or link count of such an inode. The repair records its end, adds names and changes directories only after a check during which no set did that.
It also verifies the name that a directory keeps while it holds the directory's lock. Its links need no space, so a full volume can be repaired.

| Rejected by reasoning | Why |
|---|---|
| Keep the last link instead of the orphan | Every file that is removed before the repair would return in `/lost+found` |
| Keep all orphans, and require an idle volume for the repair | A publishing workload would fill the volume |
| The revived set serves only once every set knows of the revival | One set that is down would block the revival of another |

**Cost.** Removed old files keep their space until the repair, and `shoal status` warns meanwhile. A repair fails while clients keep renaming or removing old files, and takes one more pass.
New fields in the layout, the set's counters and `Step`, and one request to the store.

**Tests.** That variant, and the scenarios `removal-before-repair` and `repair-beside-renames`. No test covers the check of a directory's kept name, or a repair of a full volume.

**Changed tests.** After a revival, the simulator's final check runs a repair before it requires all space to be free. The variant now removes the name through a mount, and reads the other before the repair.

**Open.** A set that has not learned of the revival still frees the file: `durability/isolated-set-misses-revival` is expected to fail. It cannot tell that case from an outage of the store, during which it must free files.
