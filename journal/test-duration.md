# Duration of the tests

**Problem.** CI took 35 to 39 minutes, and nothing shorter gave a trustworthy answer. The 1,153 fault tests took 19 of them.
They mostly sleep: 60 random short ones used 0.19 cores each, and CTest reserved a whole core for each.

| Option | Result |
|---|---|
| Three tests for each core | 60 short tests passed and took 5% longer. Not chosen: a host has 32,768 process ids by default, and two for each core beside other test runs reached 22,600 threads |
| **Two tests for each core** | 1,151 fault tests in 12 minutes, at a load average of up to 250 from other work. Two missed a precondition, and none reported a violation |
| **The directed scenarios in 40 shards** | As one test with five seeds at a time they took 404 s, since each scenario waited for its slowest seed |
| **The two tests that sleep for 14 and 21 minutes, and the 44 with `may_pass`, only with `--release`** | The first alone would fill CI's 25 minutes. The others pass with and without their bug |
| **The integrations and the package beside the tests** | They followed them. The package now takes two builds and a training run |

A test of up to 30 s without an open bug is in `--quick`. So are the unit, cluster, library and compatibility tests, the mount tests with default options, one promise check, 100 random seeds and one seed of each directed scenario.

## Wrong guesses

- **That CTest starts tests in the order of their cost.** It gives each free slot to the first test that fits. So a test with 17 slots that is not among the first starts only when all others have ended. The cost now includes the slots.
- **That the guests of the older kernels could run under `SCHED_IDLE`,** since their clocks count instructions. On a saturated host they got 2 of 23 minutes of CPU time, and became the longest step.
