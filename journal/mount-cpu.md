# What a mount costs its node

## Problem

One `du` made a mount use 1.6 to 1.9 cores, on nodes whose cores are sold. The event loop and the [reply thread](reply-thread.md) both spun.
The reply thread is removed, and no process spins by default.
