# A leader with packet loss sometimes handed over late

Found by the simulator: K45, `leader-with-packet-loss` with seed 5009 on `7691dfe`. The handover came after the bound of 3 s. So it did with 18 of 1,000 other seeds.

**Cause.** Random loss often spares one of the leader's two links for an interval, which counted as a healthy sample. Such a sample could also end the probes,
until another heartbeat was lost.

**Fix.** It subtracts 1 from the score instead of 2, and probes continue while a score is undecided. All 1,000 seeds pass. K45 is fixed, but detection remains statistical.

**Failed attempt.** The smaller subtraction alone left 8 failures.

**Cost.** A suspicion sends more probes, within the same limit on bursts.

**Test.** The scenario `leader-with-intermittent-delay`, which fails with 10 of 20 seeds on `7691dfe`.
