# A purge starves the rename of its directory on a busy machine

Found by a run of the test suite at a load average near 200: `operator/purge-blocks-directory-rename`, which passes on an idle machine.

**Symptom.** The rename of a directory took 6 to 14 s, often until `shoal find --delete` had removed all of its 20,000 files. 4 of 8 runs failed at a load of 140.

**Cause.** Each removal holds a shared lock on the directory's name, and new holders queue behind an exclusive waiter. They could pass it while any holder was being recovered, so that a set's outage would not block them.
But a recovery starts after a holder has blocked a waiter for 250 ms, which a slow and healthy one does too. The holders that passed were as slow, so some recovery was always running.

**Fix.** They pass only once a recovery has lasted 2 s, which is the test for a stalled one that `stat` already uses.

**Cost.** If a holder's deciding set is down and an exclusive request waits, new shared holders pause for 2 s more.

**Wrong guess.** The purge's new poll of a file's watchers seemed the likely cause. The code from before it failed as often.

**Test.** The same script, with eight copies at once at a load of 160: the longest of 48 renames took 1.2 s. No test forces the slow holders on an idle machine.
