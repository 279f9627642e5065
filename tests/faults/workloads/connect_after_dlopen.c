// Loads the library with dlopen, exhausts the memory, and prints the result of the thread's first call.
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>
int main(int count, char** arguments) {
  void* library = dlopen("libshoal.so", RTLD_NOW);
  if (library == NULL) return 2;
  int (*connect_client)(const char*, unsigned, void**) = dlsym(library, "shoal_connect");
  const char* (*get_last_error)(void) = dlsym(library, "shoal_get_last_error");
  void* client;
  // With an argument, an earlier call allocates the thread-local storage.
  if (count > 1) connect_client("/proc/self/status", 1000, &client);
  setrlimit(RLIMIT_AS, &(struct rlimit){0, RLIM_INFINITY});
  for (size_t size = 4096; size > 0; --size) {
    while (malloc(size) != NULL) {
    }
  }
  const int result = connect_client("/missing/directory/client.toml", 1000, &client);
  char line[256];
  _exit(write(1, line, snprintf(line, sizeof line, "%d %.200s", result, get_last_error())) < 0);
}
