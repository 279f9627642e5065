/* Usage: exit_with_client CLIENT_TOML MODE DISCONNECTS. Returns 0 from main after all calls have succeeded.
 */
#include <fcntl.h>
#include <shoal/shoal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char buffer[1 << 20];

int main(int argument_count, char** arguments) {
  shoal_client* client;
  shoal_file* file;
  if (argument_count != 4 || shoal_connect(arguments[1], 10000, &client) != 0) return 2;
  if (strcmp(arguments[2], "read") == 0) {
    if (shoal_open(client, "/input", O_RDONLY, 0, &file) != 0) return 2;
    for (int index = 0; index < 3; ++index) {
      if (shoal_pread(file, buffer, sizeof buffer, index * sizeof buffer) != sizeof buffer) return 2;
    }
    if (shoal_close(file) != 0) return 2;
  } else {
    char path[64];
    snprintf(path, sizeof path, "/directory-%d", getpid());
    if (shoal_mkdir(client, path, 0755) != 0) return 2;
  }
  return arguments[3][0] == '1' && shoal_disconnect(client) != 0 ? 2 : 0;
}
