# `cut-off-program-runs-new-bytes` (open)

Found by a model that tested release 0.4.0 independently. A program that is overwritten during a 4 s partition of its mount continues with the code of the new version
(K33).

**Promise:** "Another client's write or truncation fails with `ETXTBSY`" (docs/posix.md; F18, which admits this bug).

**Trigger:** version 1 runs on a mount that is cut off, and another mount overwrites it with version 2. After the partition, the process prints the result of version 2.
With --control, there is no partition. A refusal of the write and the death of the process are both accepted.

**Cause, from reading:** PagePermitManager::run_recall (src/server/leases/page_permit_manager.cc) learns of an execution only from the holder's answer, and continues once
the watch has expired. The mount then serves page faults from the new content.

**Proposed fix:** fail the reads of an executed handle once the content has changed, so that the process gets SIGBUS.

**Same mistake:** a stopped mount, and stores through a shared mapping (not run).

**Repeated:** 3 of 3, control 0 of 1.

**State.** No fix has been tried. The script is the test, and is expected to fail.
