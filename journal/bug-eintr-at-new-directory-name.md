# A renamed directory's new name gave EINTR outside the pid namespace

Found by a model that tested the mount independently: `mount/hidden-caller-gets-eintr-at-new-name`, which is the test.

**Cause.** The announced move took the dentry to its new name, but `AnonymousLookups` still counted the old name as a possible source of a rename.
An alias would have dropped the dentry and any invisible mount below it, so the LOOKUP failed.

**Fix.** A directory whose dentry is already at the name needs no alias. It has one dentry, and a rename's locks keep that from moving between the two lookups.

**Cost.** None. A lookup that overlaps the move can still give `EINTR`.
