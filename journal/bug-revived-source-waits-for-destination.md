# A revived source serves nothing while the destination of its move is down

**Found by** a model that read the code. **Open.**

**How it shows.** In `durability/revived-source-waits-for-destination` a call for a slot outside the move times out. Nothing is lost.

**Cause.** Only the destination knows whether the lost history had a handoff. The set refuses all slots, since a path resolution or an unlink also uses slots that its request does not name.

**Failed attempt.** The source logged the handoff when its question timed out. It then served after 10 s, which `revival-after-unrecorded-move` forbids; the other revival scenarios passed.
The attempt was dropped by reasoning: a handoff cannot be cancelled, so the moved slots would be unavailable for the rest of the copy, and without a bound if the destination is full.
Suspending only those slots was not built: the set would attach to wide directories without restoring their entries in these slots.

**Test.** That script, which is expected to fail.
