# `find` waited for a project's home

**Found by** a model that tested release 0.4.0 independently. With a project's home down, `find .` in a directory of a healthy set waited for `request_timeout`, while `ls` and `cat` worked.

**Cause.** `find`, `du` and `rm -r` call `fstatfs` for the file system's type, and every `statfs` in a project asked its home for the limits.

**Fix.** The session keeps each project's last status. `statfs` uses it if the home has not answered for 2 s and is unreachable, or the volume's figures if it has none.
FUSE does not say which fields the caller needs, so failing the call would fail `find` too.

**Wrong guess.** That was only the first cause. `find` ends with an `fchdir` to its working directory, which verifies the whole path for `getcwd`, and so waited for the home too.
That verification now skips an unreachable set after 2 s if a process already works in or below the directory. Such a process's `getcwd` gives the same path without any request.
The path is outdated only if the mount has missed a rename just before the outage.

**Rejected, by reasoning.** A timeout alone would give old figures for a home that is only slow.

**Cost.** Each such `statfs` takes 2 s. A mount's first `df` in the project then shows no quota. Growth waits for the home anyway.

**Test.** `project-home-outage-blocks-find`.
