# A departing member's new address never reached its set

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** The set had no leader after two departing members moved.
- **Cause:** Only desired members got new addresses, but departing ones are still voters.
- **Fix:** The store records the addresses of both. A server passes those of the departing members to Raft as overrides.
- **Cost and limits:** None.
- **Tests:** `departing-member-address`.
