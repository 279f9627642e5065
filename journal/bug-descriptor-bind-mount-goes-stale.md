# A bind mount that was made from a descriptor went stale

Covers `locks3/descriptor-bind-mount-goes-stale`, found by a model that tested locks and page leases independently. It gave `ESTALE` 50 s after the file's removal.

**Cause.** Only a LOOKUP caused the scan for bind mounts, and a bind mount of `/proc/PID/fd/N` sends none.

**Fix.** A RELEASE causes the scan too. That costs at most one more scan of `/proc` every 15 s.

**Not tried.** The finder once saw `ESTALE` for a bind mount that another mount covered before the first scan.

**Test.** `programs/descriptor-bind-mount-goes-stale`.
