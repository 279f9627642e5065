# `safe-to-stop` approved every server before a restore had finished

**Found by** a model that tested the operator's tools independently.

**How it showed.** In `operator/safe-to-stop-during-restore` it approved two members of one set, and writes then timed out.

**Cause.** The check covered only the sets in the store's layout.

**Fix.** It refuses a server that reports an unknown set, and every storage server while the store reconciles.

**Cost.** None.

**Tests.** The scenario `stop-check-during-restore`.
