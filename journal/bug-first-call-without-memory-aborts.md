# A thread's first call without memory ended the application

- **Found by:** Reading the code (K98). The fault test reproduced it.
- **How it showed:** After `dlopen`, `shoal_connect` ended the process with "cannot allocate memory for thread-local data".
- **Cause:** glibc allocates a loaded library's thread-local variables at their first use, which was the report of the failed allocation.
- **Fix:** A thread's first call checks that 32 KiB can be allocated, and then uses the variables of the library and of the C++ runtime. Otherwise it returns `-ENOMEM`.
- **Failed attempt:** `shoal_get_last_error` still aborted while it named the variable in one branch of a condition. It now gets the address from a thread key.
- **Cost:** One `pthread_getspecific` for each call.
- **Open:** Another thread can take the memory just after the check. An abort inside another library's `noexcept` function has not been observed, so it has no test, and no fix was tried for it.
  That a failed client keeps its resources is documented, and breaks no promise ([library-resource-limits.md](library-resource-limits.md)).
- **Tests:** `first-call-without-memory-aborts`. `first-call-loses-memory-after-check` fails every allocation after the check, and is an expected failure.

## Failed attempts with the initial-exec model (K89)

These ran with a small library that has a thread-local array and uses the C++ runtime's exception state, on glibc 2.36. `libshoal` has 4,176 bytes of such variables, and uses `std::call_once`.

| Library | Result |
|---|---|
| 4,176 bytes | `dlopen` fails: "cannot allocate memory in static TLS block" |
| 80 bytes, as with the error message on the heap | The first call still aborts, for the variables of libstdc++ |
| It also refers to the variable of `std::call_once`, which makes those static | The call succeeds. But `dlopen` fails in a process that has already loaded libstdc++ with `dlopen` and used its exception state |
