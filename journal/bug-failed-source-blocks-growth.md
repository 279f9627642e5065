# A move from a failed set blocked the growth of its healthy destination

Found by a model that tested moves independently: `namespace/failed-source-blocks-growth`. New sets got no slots from the destination.

**Cause.** Only its source can finish or cancel a move. The destination of a recorded move could not be a source, and the move counted
towards its limit of two incoming moves.

**Fix.** Neither restriction applies while the source has no leader.

**Cost.** When the source returns, the destination can receive more than two moves at once. It keeps the partial copy until then.

**Open.** The status names the failed set, but has no warning about the move, and can count its slots twice among those to move.

**Test.** The script.
