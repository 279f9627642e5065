# Open bugs for which no fix was tried

Models that tested the system independently found these. Each has a fault test of that name, which is expected to fail, and an entry in the README.

| Script | What happens |
|---|---|
| `running-program-can-be-overwritten` | There is no `ETXTBSY` across mounts |
