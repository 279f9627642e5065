# `mkdir` waited for another set's stalled handoff

Found by a model that tested the namespace independently: `namespace/mkdir-waits-for-stalled-handoff`. Half of the calls timed out.

**Cause.** A new directory avoided only the slots of unreachable sets. Handed-off slots counted as the destination's, which answered with refusals.

**Fix.** Slots that are known only from a redirect, and that their destination has refused for 0.3 s, count as unreachable until 2 s after the last refusal.

**Cost.** During a stalled handoff, one `mkdir` in each 2 s can take about 0.7 s.

**Tests.** The script, and the scenario `stalled-handoff`.
