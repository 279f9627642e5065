# A test's timeout looked like failing appends

**Found by** a run of the fault tests at a load average near 130 (K133): `history/append-fails-long-after-a-pause` reached its limit of 170 s, after over 25 shell appends had failed in a row.

**Cause.** It repeated in two of two runs at a load average near 1,000. In the run that I read, all the errors named one file, `log215` of 300, and no earlier append had failed.
At the limit, the sandbox aborts the mounts. The three shells of the current file then fail their remaining appends, up to 48. The test was only slow: it takes about 100 s beside the rest of CI.

**Wrong guess.** The errors had been attributed to [pending proofs](bug-pending-proofs.md).

**Fix.** The product is unchanged. The test limits the appends to each file to 15 s, in place of 170 s for all 300 and the setup. It now also fails if a shell's append does, which it had ignored.
