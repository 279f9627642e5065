// Usage: exit_after_dlopen CLIENT_TOML USES_OPENSSL. Loads the library with dlopen, and returns 0 from main
// while a thread's calls use new connections. An exit handler that follows OpenSSL's makes one more call.
#include <dlfcn.h>
#include <fcntl.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <shoal/shoal.h>
#include <stdlib.h>
#include <unistd.h>

#define LOAD_FUNCTION(name) ((__typeof__(name)*)dlsym(library, #name))

static void* library;
static shoal_file* file;
static char buffer[1 << 20];

static void* read_repeatedly(void* argument) {
  __typeof__(shoal_pread)* read_file = LOAD_FUNCTION(shoal_pread);
  for (off_t index = 1; read_file(file, buffer, sizeof buffer, index % 32 * sizeof buffer) > 0; ++index) {
  }
  // OpenSSL does not support the end of a thread during its cleanup.
  pause();
  return argument;
}

static void read_at_exit(void) {
  static char last_buffer[32 << 20];
  LOAD_FUNCTION(shoal_pread)(file, last_buffer, sizeof last_buffer, 0);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3 || atexit(read_at_exit) != 0) return 2;
  if (arguments[2][0] == '1' && OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, NULL) != 1) return 2;
  library = dlopen("libshoal.so", RTLD_NOW);
  shoal_client* client;
  pthread_t thread;
  if (library == NULL || LOAD_FUNCTION(shoal_connect)(arguments[1], 10000, &client) != 0 ||
      LOAD_FUNCTION(shoal_open)(client, "/input", O_RDONLY, 0, &file) != 0 ||
      pthread_create(&thread, NULL, read_repeatedly, NULL) != 0)
    _exit(2);
  usleep(getpid() % 20 * 1000);
  return 0;
}
