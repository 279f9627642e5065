# A handoff to a full set left its slots without an owner

Found by models that tested the namespace and the administration commands independently: `namespace/handoff-to-full-set`, `operator/handoff-to-full-set`.
With the root's slot among them, nobody could remove a file, and the status said `healthy`.

**Cause.** The handoff cannot be undone, and the batches after it needed usable space like any write. Their size had no bound in bytes.

**Fix.** The state machine applies a handoff only if at most 128 KiB remain to be sent, and those batches may use the destination's reserve.
If more remains, the source holds back changes to the slots for one batch. A destination that cannot finish a handoff may give its own slots away.
After 5 s without an owner, the status is `unavailable` and names the move.

**Cost.** Under heavy writes, a handoff delays the changes of its slots by one more batch.

**Tests.** Both scripts, the scenario `handoff-to-full-set`, `HandoffNeedsABoundedBacklogAndCannotBeCancelled`.
