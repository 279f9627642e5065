# A lost wakeup timer

## Problem

On `09accbc`, a run of the promise checker hung for good after `kill-all-wipe-leaders`. One killed mount had run under
libfaketime, a year ahead. Its watchdog slept in `epoll_wait` instead of failing the queued requests every millisecond.

## Cause

The event loop checks for expired timers, and then arms one kernel timer for the earliest deadline. That was an
`asio::steady_timer`. If the deadline passes in between, Asio sets its `timerfd` to the absolute time 1 ns, and ignores the result.
libfaketime 0.9.10 subtracts its offset from that time, although the clock is monotonic:

```
timerfd_settime(7, TFD_TIMER_ABSTIME, {it_value={tv_sec=-31536000, tv_nsec=1}}) = -1 EINVAL
```

The loop only moves the kernel timer to an earlier time, and no later deadline precedes the lost one. From then on, timers ran
only when input woke the loop. That hides the defect in a busy server or mount. The watchdog of a dead mount has no input.

The same call succeeds without libfaketime, and with a clock 5 hours behind. A real wrong clock does not affect a monotonic
timer. The defect is not from the commits after `869f2c2`, which had passed: they do not change this code.

## Options

| Option | Verdict |
|---|---|
| Start the watchdog without `LD_PRELOAD` | Servers and mounts keep the defect, and so does an application that uses the library under libfaketime |
| Give Asio a minimum delay | Asio reads the clock again, so a preemption still makes the deadline pass |
| `io_context::run_one_for` | The timeout of `epoll_wait` has a resolution of 1 ms |
| **The loop's own `timerfd`, with a relative delay and a checked result** | Chosen. It costs one more descriptor for each loop. It counts `CLOCK_BOOTTIME`, as the deadlines do, whereas Asio's timer stopped while the host was suspended |

Only the last was built. Its speed was not measured, and no host was suspended.

## Results

`WakeupTimerFiresUnderLibfaketime` runs 1,001 timers in turn, with delays from 0 to 20 us.

| Timer | Without libfaketime | A year ahead |
|---|---|---|
| Asio's | Passes 20 of 20 runs | Hangs in 5 of 5 runs |
| Own `timerfd` | Passes | Passes |

The checker's run with the same nine faults then passed: 609,934 calls, no violation and a clean `shoal fsck --scrub`, on 32 cores
with a load of up to 200.

## Wrong guesses

- The watchdog's new socket and its wait for a used entry were suspected, because they were the recent changes. Neither loses a wakeup here.
- A load from a mapping had been pending for 6 s before the kill. It began 0.5 s after an election, and another followed 3 s later.
  The passing run has a load of 5.5 s during the same fault, so that wait does not need a lost timer.
