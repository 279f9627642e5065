# `shoal project usage PATH` waited for the request timeout

Found by a model that tested the operator's tools independently. With the project's home down, it took 30 s instead of 5, and printed no JSON.

**Cause.** The lookup of `PATH` had the client's timeout, and not that of the survey.

**Fix.** It has the survey's. The command then prints an empty, incomplete result. The recorded paths are no substitute, since a rename outdates them.

**Test.** `project-usage-waits-for-set-of-path`.
