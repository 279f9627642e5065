# Each renewal of a lock read the records of all holders

A model that tested the system under load found `one-lock-waiter-stalls-set`: with 4,000 holders and one waiter, unrelated creates took seconds.

Every change of locks woke the waiters, which reads all records of the file. A request that leaves its session's list unchanged no longer does.
The median create then took 7 ms, and the longest 0.23 s. The periodic check, each waiter's request and each acquisition still read all records.

The script is the test.
