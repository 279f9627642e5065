# No member was replaced while a set could not reach the store's leader

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** Running servers were listed as down, and a failed member stayed in its set.
- **Cause:** Only the store's leader accepted heartbeats, and only directly.
- **Fix:** A server without a reply for two intervals also sends its heartbeat through the store's other members and its set's, in turn. The reply carries its assignment. The status warns of relayed heartbeats.
- **Cost and limits:** A relayed server gets no pushed layouts, so it learns one up to an interval later. A first version used only the learned addresses of the store, which a new spare lacks.
- **Tests:** `partitioned-leader-blocks-replacement` and its variant `set-leader`. The scenario `unreachable-config-leader` now also requires every heartbeat; `unreachable-config-store` keeps the case without a relay.
