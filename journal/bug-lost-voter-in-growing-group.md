# A growing configuration store kept a wiped disk as a voter

Found by the simulator: K1, random seed 1,066,158 on `7691dfe`. A fourth server was being added and was down. One member lost two disks in turn, and the store never elected a leader.

**Cause.** With four desired members, the first new disk became a fourth voter beside the wiped one. Its loss left two of four.

**Fix.** A promotion swaps the learner for an undesired voter also in a growing group, and the swap ends with that voter's removal. K1 is fixed, at no cost.

**Test.** The scenario `lost-disks-during-config-addition`.
