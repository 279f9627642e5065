# A failed rename changed the file's change time

A model that tested the core independently found `namespace/failed-rename-changes-ctime`: `EEXIST` from a rename across sets, and a new ctime.

**Cause.** The source's set updated the time when it prepared its step. For an inode on a third set, the client sent the update beside the commit.

**Fix.** The client updates it after the commit, and only then. Entries before command version 2 are applied as before.

**Cost.** One more commit for a rename across sets. A client that dies between the two leaves the old change time.

**Tests.** That script, and the scenario `undecided-directory-time`.
