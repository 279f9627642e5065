# A quota refused a write on old figures after an outage

Found by a model that tested the operator's tools independently. After another set's outage had ended, a write that fitted after a truncation there gave `EDQUOT`.

**Cause.** The home kept a set's silence from a poll that had timed out, so it did not wait for the next one.

**Fix.** A set is silent only while the poll in progress has been unanswered for 1 s.

**Cost.** During an outage, a refusal or `df` waits that second again after each poll's timeout.

**Test.** `quota-refuses-on-old-figures-after-outage`.
