# A move's source that the controller could not reach ignored a pause, or stalled silently

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** After `rebalance pause` it copied 7 to 11 MB more. A drain that moved nothing stayed `healthy`.
- **Cause:** The source kept its last order for ever, and the controller recorded nothing without a reply.
- **Fix:** An order permits copying for 3 s. A poll that times out becomes the move's error, which fails `status --check`.
- **Cost and limits:** Moves stop copying while the store is down. A pause can take 3 s.
- **Tests:** `pause-ignored-by-unreachable-source`, `unreachable-source-stalls-move-silently`. The scenario `revival-after-unrecorded-move` relied on a copy without the store; it now withholds the replies to the orders.
