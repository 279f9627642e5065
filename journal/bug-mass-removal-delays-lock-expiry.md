# Removed files delayed every fence

A model that tested the system under load found `mass-removal-delays-lock-expiry`: after 24,000 removals, a dead client's lock stayed for 330 s.

One task carried both removals and fences to the chunks, in key order. Removals now have their own task, and the script's lock is granted after 17 s.
The cost is a second scan of the table every 2 s. That scan still passes the removed files' keys, 256 each millisecond at most.

The script is the test.
