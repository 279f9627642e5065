# A power loss under load left sets waiting for an administrator

Covers K63, W18 and `power-loss-under-load-needs-consent`. A model that tested outages independently cut the power of six saturated nodes. All started again,
no byte was damaged, and the set elected no leader until `confirm-disks --accept-data-loss`. That repeated in 3 of 3 runs, at the 4th, 1st and 8th power loss.
The configuration store has the same log and the same rule.

**Cause.** Frames were written over zeros. An interrupted write and a sector that damage has zeroed left the same bytes, so every invalid last frame counted
as possibly acknowledged. Two such members blocked the election.

**Fix.** A frame contains a sector of a salted fill pattern until all of it is on the disk (`log_fill.h`). The election rules are unchanged.

| The frame | Why an interruption leaves a sector of the pattern |
|---|---|
| Lies within synced fill | Each sector is the frame's or the pattern |
| Extends beyond it | Its first block is in the fill, and is written after the rest is synced |
| Starts without fill | The fill is synced first. An interruption of that write leaves only pattern and zeros |

Zeros, flipped bits and the pattern of another position are reported as before. So is an invalid frame of an earlier release, which has no pattern.

| Rejected | Why |
|---|---|
| Elect without consent if all members vote | Damage to two copies of an acknowledged frame becomes a silent loss. `two-damaged-last-frames` shows it |
| A lazily synced mark of the commit index | It can refute a log, but never proves that a frame was unacknowledged |
| Acknowledge every frame after a second sync | It doubles the latency of small commits too |
| Fill whole segments | It halves the bandwidth of large writes |
| Keep every frame whose checksums hold | No checksum covers the padding. A frame with pattern in its padding would be kept and acknowledged, and later damage to it would pass for an interruption. Recovery drops such a frame |

[uncertain-elections.md](uncertain-elections.md) had rejected the pattern, since a disk that loses a synced write from a volatile cache leaves it too.
But such a disk can also lose the whole frame without a trace, which three running members have always accepted.

**Cost.** A frame beyond the fill takes two syncs instead of one. That is every frame of a log whose frames average over 32 KiB, and otherwise some frames over 32 KiB.
The first frame of a segment, and each one beyond its preallocated size, takes one more. Small frames write up to 2.3 instead of 2 times their bytes.
An earlier release would report the pattern as an invalid frame, so the disk format changes.

**Tests.** `TornFrameTest` interrupts each write and sync of frames of all sizes, and damages each sector. `PowerLossTest.NeedsNoConsent` has 800 power losses.
The simulator, the Raft unit tests and `power-loss-on-real-file-system` no longer give any consent by themselves.
