# The library when resources run out

An application without free descriptors wrote 64 MiB. The library created an event loop for its first stream thread, Asio threw
inside a coroutine, and `std::terminate` ended the application. A failed thread creation or allocation did the same.

## Descriptors and threads

These run out at few places, so each continues without the resource. A worker pool without a thread runs the job on the
loop. A stream call without a thread uses the bulk link. That was not enough: the test hung, because the first chunk of a
file needed a bulk connection, which needs a descriptor. A bulk link that cannot connect now lends its calls to the default link.

## Memory

An allocation can fail anywhere, also in destructors, which post callbacks.

| Option | Verdict |
|---|---|
| Propagate exceptions through `Task` and fail one call | Not built. Leases, buffered writes and retry state would be half updated, and the next call could give a wrong answer. Destructors would still terminate |
| Replace `operator new`, or install a terminate handler | They belong to the application |
| Let the exception unwind to the nearest coroutine, and stop the thread there | Built first, and wrong. It passed a test of every third allocation. Later a copy of a message failed halfway, and its destructor crashed: generated Protocol Buffers code is not exception-safe |
| Destroy the failed client | Its destructors allocate, and would run on inconsistent state |
| **Stop the thread where it is, and fail that client** | Chosen. The servers already handle a client that stops |

A chained new-handler stops the thread before anything unwinds. The buffer pool and the address cache do unwind, because other
threads need their locks. For the remaining exceptions, the linker's `--wrap` redirects only the library's own calls of `std::terminate`. A thread without a handler, as in a server or
a mount, still aborts. The test fails every allocation from the Nth on, for every N of a session that connects, writes and disconnects.

Not covered: a `noexcept` function inside another shared library, and the kernel's out-of-memory killer.
