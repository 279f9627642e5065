# One failed read discarded an intact replica

Found by a model that tested durability independently: `read-error-erases-set`. One `EIO` at startup made each member start empty.

**Cause.** The first `EIO` counted as corruption. In a running server it also marked the index as damaged for good.

**Fix.** The marker only makes the next start verify the whole index. A failed recovery is repeated. Setting a generation aside is
reversible: while its replacement is empty, each start tries it again. An unreadable superblock is reported as an I/O error, because
the advice for a damaged one is to empty the directory. bug-lost-log-elected.md covers the election and the deletion.

**Cost.** A start after an index error reads the whole index. A member that returns to its generation counts as rolled back until it has rejoined.

**Tests.** `KeepsItsStateAfterATransientReadError`, `ReturnsToAGenerationThatIsReadableAgain`, `DoesNotReportAnUnreadableSuperblockAsDamaged`.

**Changed test.** `StopsOnAnUnreadableTableAndRestartsEmpty` required an empty start although its tables were readable again.
They now stay unreadable, and its assertions are the same.
