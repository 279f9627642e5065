// Usage: connect_during_exit CLIENT_TOML USES_OPENSSL. Loads the library with dlopen, and returns 0 from main
// while threads connect and disconnect. Exits with 3 if shoal_connect after OpenSSL's cleanup is not -EIO.
#include <dlfcn.h>
#include <errno.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <shoal/shoal.h>
#include <stdlib.h>
#include <unistd.h>

static __typeof__(shoal_connect)* connect_client;
static __typeof__(shoal_disconnect)* disconnect_client;
static const char* config_path;

static void* connect_repeatedly(void* argument) {
  shoal_client* client;
  while (connect_client(config_path, 5000, &client) == 0 && disconnect_client(client) == 0) {
  }
  // OpenSSL does not support the end of a thread during its cleanup.
  pause();
  return argument;
}

static void connect_at_exit(void) {
  shoal_client* client;
  if (connect_client(config_path, 5000, &client) != -EIO) _exit(3);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  config_path = arguments[1];
  if (arguments[2][0] == '1' &&
      (atexit(connect_at_exit) != 0 || OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, NULL) != 1))
    _exit(2);
  void* library = dlopen("libshoal.so", RTLD_NOW);
  if (library == NULL) _exit(2);
  connect_client = dlsym(library, "shoal_connect");
  disconnect_client = dlsym(library, "shoal_disconnect");
  shoal_client* client;
  if (connect_client(config_path, 10000, &client) != 0) _exit(2);
  pthread_t thread;
  for (int index = 0; index < 3; ++index) {
    if (pthread_create(&thread, NULL, connect_repeatedly, NULL) != 0) _exit(2);
  }
  usleep(30000 + getpid() % 20 * 3000);
  return 0;
}
