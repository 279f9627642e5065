# A lossless confirmation fails a snapshot (open)

**Found by** a model that tested recoveries independently. A `snapshot create` across a `confirm-disks` without a loss failed with "lost in a revival", and a read of the undo window gave `ESTALE`.

**Cause.** A confirmed set refuses the epochs from its last command to its election. A dropped change that no other set has seen leaves no evidence, and would be missing from them.

**Not fixed.** Serving those epochs would turn a clear error into a possibly wrong snapshot. The creation could remove its snapshot and start again,
but a removal selects by name, and could remove another administrator's new snapshot. That was not tried. The error and the manual now name the confirmation.

**Test.** `lossless-confirmation-fails-snapshot`, an expected failure. It covers the creation; the undo window has the same gap.
