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
