# A full set that committed was reported unavailable

- **Found by:** Two models that tested the core and the operator's tools independently.
- **How it showed:** The status alternated between `degraded` and `unavailable` during 5,000 renames a second.
- **Cause:** A regression of the check for stalled logs: any entry in flight counted as a stall once a member had reached its reserve.
- **Fix:** A stall needs the liveness timeout without an acknowledgement, whatever the free space.
- **Cost and limits:** A log without space is reported 5 s later.
- **Tests:** `full-set-reported-unavailable`.
