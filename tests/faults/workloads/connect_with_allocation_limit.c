// Usage: connect_with_allocation_limit COUNT. Loads the library with dlopen, and prints the result of the
// thread's first call, in which malloc fails after COUNT successes.
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>

void* __libc_malloc(size_t size);

static int remaining_count = -1;  // No limit if negative.

void* malloc(size_t size) {
  if (remaining_count == 0) return NULL;
  if (remaining_count > 0) --remaining_count;
  return __libc_malloc(size);
}

int main(int argument_count, char** arguments) {
  void* library = dlopen("libshoal.so", RTLD_NOW);
  if (argument_count != 2 || library == NULL) return 2;
  int (*connect_client)(const char*, unsigned, void**) = dlsym(library, "shoal_connect");
  void* client;
  remaining_count = atoi(arguments[1]);
  const int result = connect_client("/missing/directory/client.toml", 1000, &client);
  remaining_count = -1;
  printf("%d", result);
  return 0;
}
