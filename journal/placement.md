# Placement: why a range is a list of slot intervals

## Problem

Names hash to 65,536 slots, and each replica set owns a range of them. The target cluster grows from 400 to
1,000 servers in steps of 40, which is 13 sets a step. Every slot that changes owner is data that crosses the
network under load, so a step should move no more than the new sets' share.

## Options

1. **One interval for each set.** The table is as small as it can be. But the intervals must stay equal and
   contiguous, so inserting a set shifts the bounds of its neighbours, and slots move between old sets. The
   figures below insert the new sets at even distances, which keeps the shifts short.
2. **A list of intervals for each set.** Each old set gives its surplus straight to a new set. The table grows
   with every move.
3. **Consistent or rendezvous hashing.** Not built. Ownership would be a function of the membership, so it
   could not change one recorded move at a time, and shares would be even only statistically.

## Measurements

From `build/bin/config_test --gtest_filter='*FifteenGrowthSteps*'`, which runs the production planner on sets
of equal capacity. Percentages are of all slots. "Minimum" is the new sets' exact share; the planner is slightly
below it because old sets keep the slots left over from rounding.

| Sets | Minimum | Interval lists | Single intervals | Moves | Intervals afterwards |
|---|---|---|---|---|---|
| 133 to 146 | 8.90% | 8.89% | 27.7% | 145 | 278 |
| 146 to 159 | 8.18% | 8.17% | 27.4% | 158 | 436 |
| 159 to 172 | 7.56% | 7.56% | 27.2% | 171 | 606 |
| 172 to 185 | 7.03% | 7.02% | 27.0% | 183 | 789 |
| 185 to 198 | 6.57% | 6.56% | 26.9% | 197 | 986 |
| 198 to 211 | 6.16% | 6.15% | 26.7% | 206 | 1183 |
| 211 to 224 | 5.80% | 5.79% | 26.6% | 223 | 1402 |
| 224 to 237 | 5.49% | 5.47% | 26.5% | 234 | 1627 |
| 237 to 250 | 5.20% | 5.20% | 26.4% | 249 | 1871 |
| 250 to 263 | 4.94% | 4.94% | 26.3% | 262 | 2127 |
| 263 to 276 | 4.71% | 4.70% | 26.3% | 274 | 2387 |
| 276 to 289 | 4.50% | 4.48% | 26.2% | 287 | 2659 |
| 289 to 302 | 4.30% | 4.30% | 26.2% | 300 | 2936 |
| 302 to 315 | 4.13% | 4.13% | 26.1% | 313 | 3213 |
| 315 to 328 | 3.96% | 3.95% | 26.1% | 326 | 3508 |

## Decision

Interval lists. Single intervals move 3.1 times the minimum at the first step and 6.6 times at the last: their
cost stays above a quarter of the data however small the step is. The price is a table of 3,508 intervals after
15 steps. It depends on the history of growth, not on files, and it cannot exceed the number of slots. Clients
fetch it once and then receive deltas.

## The planner

- **Targets.** Each set gets its exact share rounded down, and the remaining slots round some shares up: first
  those of sets that already hold more, then those of sets that receive slots anyway. The textbook rule, largest
  remainder, ignores what a set holds, so it can order a one-slot move between two old sets.
- **Pairs.** Sources and destinations are matched in id order, so there are fewer moves than sets.
- **Slots.** A source gives away its shortest intervals and splits at most one, so a move adds at most one
  interval to the table.
- **No stored plan.** The controller plans again from the current layout after each batch. A property test shows
  that this never moves a slot twice, whatever the order in which moves finish.

Intervals with different epochs are not merged even if they have one owner, because the epoch is what refuses a
stale request. The table therefore does not shrink when a set is drained. Nothing compacts it.

## Even bytes

Even slot counts gave uneven bytes: with 400,000 files in 1,000 directories of skewed size, one of 11 sets ended 46% from
the mean. Half of the files are in the home slots of narrow directories.

| Option | Outcome |
|---|---|
| A lower widening threshold | Not built. At 256 files the standard deviation of a set is still about 4% (computed), and small directories lose their speed |
| Uneven slot counts | Not built. Slots carry the requests of wide directories, and the exact targets are what makes planning stateless |
| A byte counter for each slot in the replicated state | Not built. It adds a write to every mutation and a format version, for a figure that is needed once a month. The sets scan their blob keys on request instead |
| Choose the slots of a growth by their bytes | Built. Not enough alone: an old set that has too little can only lose more |
| Also exchange heavy slots for light ones between rebalances | Built |

From `build/bin/config_test --gtest_filter='*LevelSetsEnd*'`: the production planner on generated usage, 40,000 files a
set, growing by 10%. Deviations are those of the worst set.

| Sets, seeds | At first | After a growth without leveling | Bytes that leveling moves | After leveling | After the growth that follows | Growth moves, over the minimum | Intervals |
|---|---|---|---|---|---|---|---|
| 10, eight | 13% to 27% | 10% to 25% | 2.4% to 6.6% | 1.1% to 2.9% | 0.4% to 0.8% | 1.00 to 1.01 | 95 to 139 |
| 133, two | 25%, 29% | 23%, 24% | 4.0%, 4.1% | 2.6%, 3.0% | 1.4% | 1.00 | 1,064, 1,103 |

The price is that leveling moves data between old sets, outside any growth, and that the layout has four times the
intervals (278 without it at 146 sets). A volume whose slots are uniform pays neither: it has no heavy slot, and its
moves are those of the table above. Leveling moves heavy slots one way, and the ordinary planner then restores the
counts with light ones, so no second mechanism keeps them exact.

One slot of more than about 5% of a set's share defeats both: it is as uneven wherever it goes.
