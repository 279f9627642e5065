# Another user could prevent a server's start

**Found by** a model that read the code.

**How it showed.** With `/dev/shm/shoal-UID` owned by another user, every server exited with `cannot create the host mark`.

**Cause.** The directory had one predictable name in a directory to which all users can write.

**Fix.** If that name is taken, the server creates `shoal-UID.XXXXXX`. It looks for its mark in all such directories that it owns, so the proof also
outlasts the removal of the other user's directory.

**Cost.** One listing of `/dev/shm` at each start. A user who fills `/dev/shm` still prevents the creation of a mark.

**Test.** `other-user-takes-host-mark-directory`.
