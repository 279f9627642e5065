# A damaged last frame passed for a torn write

Found by a model that tested durability independently: `damaged-last-frame-confirmed`, which shows K9. After a power loss and `confirm-disks`,
the damaged member and a lagging one elected a leader, and the third dropped an acknowledged file.

**Cause.** Recovery dropped any invalid last frame without a record.

**Fix.** Segments start as zeros, so a torn write leaves a sector of zeros in the range that fails its checksum. Without one, the member saves
the frame's position, unless its host mark proves that the frame was not acknowledged. Its vote then counts towards a majority only for a
log that reaches that position. Treating every invalid last frame so would make `confirm-disks` useless after an ordinary power loss under load.

**Cost.** If no running member has that frame, the set waits for the third member or a revival.

**K9** is fixed except where the disk holds no evidence: the failed range also has a sector of zeros, or the header is all zeros.
A unanimous election also ignores such frames, so it can lose one that is damaged on two members.

**Tests.** `ConfirmationDoesNotCoverADamagedLastFrame`, `LastFrameWithAnUnwrittenSectorIsNotReported`.
