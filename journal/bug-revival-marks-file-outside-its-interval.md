# A revival marked a file whose stream did not overlap it (open)

Found by one repetition of `features-break-promises.recovery` under load; at least nine others passed. After a confirmation and two revivals, the audit's read of one of 2,358 streams gave `EIO` as a suspect file,
although the recorded calls of that stream overlapped no revival.

The record was on the test's tmpfs, so it is lost, and the cause is not diagnosed. The stream may have ended just before the set's first member stopped, which would be the known marking of intact files (K95).

The rules still report such a read, under a rule of its own, and the test's marker accepts only that rule.
