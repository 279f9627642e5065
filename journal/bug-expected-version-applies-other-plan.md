# `--expected-version` applied another plan than the dry run showed

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** The chosen spare failed, and the command took another.
- **Cause:** A plan depends on heartbeats, which change no version.
- **Fix:** The store's leader remembers the servers of each request's last dry run at the current version, and refuses other servers.
- **Cost and limits:** Open: a new leader has no such record, and a second dry run of the same request replaces it. A complete fix passes a digest of the plan on the command line.
- **Tests:** `expected-version-applies-other-plan`.
