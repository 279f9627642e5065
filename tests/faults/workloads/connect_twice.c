// Usage: connect_twice CLIENT_TOML FREE_KIB. Connects with FREE_KIB of address space, and then without a
// limit.
#include <shoal/shoal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>
int main(int count, char** arguments) {
  long page_count = 0;
  shoal_client* client;
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &page_count) != 1) return 2;
  setrlimit(RLIMIT_AS,
            &(struct rlimit){page_count * getpagesize() + atol(arguments[2]) * 1024, RLIM_INFINITY});
  const int first = shoal_connect(arguments[1], 2000, &client);
  setrlimit(RLIMIT_AS, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
  const int second = shoal_connect(arguments[1], 2000, &client);
  dprintf(1, "%d %d %s", first, second, shoal_get_last_error());
  _exit(0);
}
