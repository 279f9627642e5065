# A server ran without its host mark

**Found by** a model that compared the documents.

**How it showed.** In `durability/server-without-host-mark` two restarted processes did not serve without the third member, although no host had rebooted.

**Cause.** A server that could not create its mark only logged an error, and so had no proof at any start.

**Fix.** It exits, and names the path and the reason.

**Cost.** A server needs a tmpfs at `/dev/shm`.

**Test.** That script.
