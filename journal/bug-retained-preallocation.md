# A retained log kept unused preallocation

A model that tested the storage layer independently found `dead-member-retains-preallocation`: with one member down, 78 MiB of writes took 200 MiB
and ended in `ENOSPC`. An idle engine left each mostly dead segment so that it could be freed, although the retained log kept it with its unused end.

A segment is now left early only while neither the log nor a reader keeps an earlier one. In the script, 97 MiB of writes take about 103 MiB.
Each restart still leaves one unused end. Tests: that script, and `EngineSpaceTest.RetainedLogKeepsNoUnusedPreallocation`.
