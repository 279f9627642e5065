# A drained set delayed changes after every failover

**Found by** a model that tested release 0.4.0 independently. Once a volume had drained a set, each failover delayed the creates in a shared directory by 1.5 s.

**Cause.** A new leader recalls inherited leases from every set up to the mark's highest id. For a removed set it waits one term from the removal instead.
It took its own takeover for that time, and used the term of inodes for names too.

**Fix.** The process's layout keeps the time at which it received each removal, also on a follower. The wait uses the term of the recalled key.

**Rejected, by reasoning.** A layout version in the mark would not cover the marks from before the removal, which can live for long.

**Limit.** A server that leads within 1.5 s of its own start still waits for the rest of that time.

**Test.** `drained-set-delays-changes-after-failover`.
