# The repair removed a directory's only reachable name

**Found by** a model that tested the repair independently.

**How it showed.** A revival undid a directory's move and the removal of its former parent. `fsck --repair` removed the new name, which left the directory below `/lost+found`.

**Cause.** The repair preferred the name in the rolled-back parent, even if that parent had no name.

**Fix.** It prefers a name that has a path from the root. It also raises all link counts first, so that a refused `/lost+found` does not prevent that.

**Cost.** One walk to the root for each name of a directory that has several.

**Test.** `durability/repair-removes-reachable-name`.
