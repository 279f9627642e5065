// Usage: exit_inside_openssl CLIENT_TOML SCENARIO USES_OPENSSL. Loads the library with dlopen, and interposes
// OpenSSL's functions to exit at a fixed point. Exits with 2 if a call fails before that point. SCENARIO:
//   handshake: OpenSSL's cleanup begins just before a handshake creates the session of a ticket. Exits with 3
//              if that fails the client, whose threads the library's exit handler then cannot join.
//   signal:    a signal handler calls exit while shoal_connect loads the credential.
//   fork:      the process forks while shoal_connect loads the credential. The child connects and exits.
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <semaphore.h>
#include <shoal/shoal.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define LOAD_FUNCTION(name) ((__typeof__(name)*)dlsym(library, #name))

static void* library;
static const char* config_path;
static const char* scenario;
static atomic_bool has_triggered;
static sem_t thread_suspended;
static sem_t thread_resumed;
static sem_t call_failed;

static bool try_trigger(const char* name) {
  return strcmp(scenario, name) == 0 && !atomic_exchange(&has_triggered, true);
}

static void suspend_thread(void) {
  sem_post(&thread_suspended);
  sem_wait(&thread_resumed);
}

SSL_SESSION* SSL_SESSION_new(void) {
  Dl_info caller;
  const bool is_from_library =
      dladdr(__builtin_return_address(0), &caller) != 0 && strstr(caller.dli_fname, "libshoal") != NULL;
  if (is_from_library && try_trigger("handshake")) suspend_thread();
  return LOAD_FUNCTION(SSL_SESSION_new)();
}

SSL_CTX* SSL_CTX_new_ex(OSSL_LIB_CTX* context, const char* query, const SSL_METHOD* method) {
  if (try_trigger("signal")) raise(SIGTERM);
  if (try_trigger("fork")) suspend_thread();
  return LOAD_FUNCTION(SSL_CTX_new_ex)(context, query, method);
}

// The directories spread over the sets, so a second connection follows the one that has received a ticket.
static void* create_directories_until_failure(void* argument) {
  __typeof__(shoal_mkdir)* create_directory = LOAD_FUNCTION(shoal_mkdir);
  shoal_client* client;
  int result = LOAD_FUNCTION(shoal_connect)(config_path, 60000, &client);
  for (int index = 0; result == 0; ++index) {
    char path[32];
    snprintf(path, sizeof path, index % 2 == 0 ? "/%d-%d" : "/%d-%d/child", getpid(), index / 2);
    result = create_directory(client, path, 0755);
  }
  const char* message = LOAD_FUNCTION(shoal_get_last_error)();
  dprintf(STDERR_FILENO, "%s\n", message);
  if (!has_triggered) _exit(2);
  if (strstr(message, "check failed") != NULL) _exit(3);
  sem_post(&call_failed);
  // OpenSSL does not support the end of a thread during its cleanup.
  pause();
  return argument;
}

static void* connect_and_disconnect(void* argument) {
  shoal_client* client;
  if (LOAD_FUNCTION(shoal_connect)(config_path, 60000, &client) != 0 ||
      LOAD_FUNCTION(shoal_disconnect)(client) != 0)
    _exit(2);
  return argument;
}

// Runs inside OpenSSL's cleanup, before the library's handler. The delay only lets a failure show.
static void resume_handshake(void) {
  sem_post(&thread_resumed);
  usleep(300000);
}

static void wait_for_failed_call(void) { sem_wait(&call_failed); }

static void exit_on_signal(int signal_number) { exit(signal_number == SIGTERM ? 0 : 2); }

static int run_handshake_scenario(void) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, create_directories_until_failure, NULL) != 0) _exit(2);
  sem_wait(&thread_suspended);
  return OPENSSL_atexit(resume_handshake) == 1 ? 0 : 2;
}

static int run_signal_scenario(void) {
  signal(SIGTERM, exit_on_signal);
  connect_and_disconnect(NULL);
  return 2;
}

static int run_fork_scenario(void) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, connect_and_disconnect, NULL) != 0) _exit(2);
  sem_wait(&thread_suspended);
  if (fork() == 0) {
    connect_and_disconnect(NULL);
    return 0;
  }
  sem_post(&thread_resumed);
  int status = 0;
  if (pthread_join(thread, NULL) != 0 || wait(&status) < 0) return 2;
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  config_path = arguments[1];
  scenario = arguments[2];
  const bool is_handshake = strcmp(scenario, "handshake") == 0;
  sem_init(&thread_suspended, 0, 0);
  sem_init(&thread_resumed, 0, 0);
  sem_init(&call_failed, 0, 0);
  if (arguments[3][0] == '1' && ((is_handshake && atexit(wait_for_failed_call) != 0) ||
                                 OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, NULL) != 1))
    _exit(2);
  library = dlopen("libshoal.so", RTLD_NOW);
  if (library == NULL) _exit(2);
  if (is_handshake) return run_handshake_scenario();
  return strcmp(scenario, "signal") == 0 ? run_signal_scenario() : run_fork_scenario();
}
