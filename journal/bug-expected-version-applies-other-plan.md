# `--expected-version` applied another plan than the dry run showed

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** The chosen spare failed, and the command took another.
- **Cause:** A plan depends on heartbeats, which change no version.
- **Fix:** The store records the servers of each request's last dry run at the current version, and refuses other servers.
- **Cost and limits:** A dry run costs one commit, which changes no version. A second dry run of the same request replaces the record. A first fix kept it in the leader's memory, and lost it at a failover.
- **Tests:** `expected-version-applies-other-plan`, `expected-version-forgets-dry-run`.
