# The promise checker can report an allowed `SIGBUS`

**Found by** a model that recorded the release candidate independently. One run of `shoal_check_promises` had 8 reports of `SIGBUS` after an earlier fence. Its record was not available, and three further runs with paused or killed mounts had no report.

**Cause, from the code.** Page faults fail until the mount has no descriptor or mapping of the file. `is_sigbus_of_earlier_mapping` takes the maximum age of one mapping, 45 s, for that time.
But four or six observers on each mount share one file, and each holds it for up to 5 s. By the opens and reads of two records, mounts kept such files open for up to 131 s, the whole run.
So the rule is stricter than the promise. That can explain the reports, but without their record it does not exclude a fault of the product.

**The short runs of the test suite.** A report needs a pause of 12 s in `grow`, and then 45 s between the end of that fault and the end of `kill-all`. In one run, these took 8 s and 10 s.

**Not fixed.** An exact rule needs the close of each observer's descriptor in the record. Without the rule, a `SIGBUS` that never ends would pass. The checker's reference names the limit.
