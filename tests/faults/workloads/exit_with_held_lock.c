// Usage: exit_with_held_lock CLIENT_TOML SCENARIO USES_OPENSSL. Loads the library with dlopen, and interposes
// the unlock functions to call exit while a lock is held. Prints a line once it has. SCENARIO:
//   signal: a signal handler calls exit while shoal_stat holds its first mutex.
//   fork:   the process forks before each unlock on a library thread during shoal_disconnect. The children
//   exit.
// Exits with 2 if a call fails, or the scenario meets no lock.
#include <dlfcn.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <semaphore.h>
#include <shoal/shoal.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define LOAD_FUNCTION(handle, name) ((__typeof__(name)*)dlsym(handle, #name))

static void* library;
static _Thread_local bool is_signal_armed;
static _Thread_local bool is_application_thread;
static atomic_bool is_disconnecting;
static pthread_mutex_t fork_mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t fork_requested;
static sem_t fork_completed;

static void report_trigger(void) {
  if (write(STDOUT_FILENO, "\n", 1) != 1) _exit(2);
}

int pthread_mutex_unlock(pthread_mutex_t* mutex) {
  if (is_signal_armed) {
    is_signal_armed = false;
    raise(SIGTERM);
  }
  return LOAD_FUNCTION(RTLD_NEXT, pthread_mutex_unlock)(mutex);
}

int pthread_rwlock_unlock(pthread_rwlock_t* lock) {
  if (is_disconnecting && !is_application_thread) {
    pthread_mutex_lock(&fork_mutex);
    sem_post(&fork_requested);
    sem_wait(&fork_completed);
    pthread_mutex_unlock(&fork_mutex);
  }
  return LOAD_FUNCTION(RTLD_NEXT, pthread_rwlock_unlock)(lock);
}

static void exit_on_signal(int signal_number) {
  report_trigger();
  exit(signal_number == SIGTERM ? 0 : 2);
}

static int run_signal_scenario(shoal_client* client) {
  signal(SIGTERM, exit_on_signal);
  __typeof__(shoal_stat)* get_status = LOAD_FUNCTION(library, shoal_stat);
  struct stat status;
  is_signal_armed = true;
  get_status(client, "/", &status);
  _exit(2);
}

static void* disconnect_client(void* client) {
  is_application_thread = true;
  is_disconnecting = true;
  if (LOAD_FUNCTION(library, shoal_disconnect)(client) != 0) _exit(2);
  is_disconnecting = false;
  sem_post(&fork_requested);
  return NULL;
}

static int run_fork_scenario(shoal_client* client) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, disconnect_client, client) != 0) _exit(2);
  int child_count = 0;
  for (; sem_wait(&fork_requested) == 0 && is_disconnecting; ++child_count) {
    const pid_t child_id = fork();
    if (child_id < 0) _exit(2);
    if (child_id == 0) exit(0);
    sem_post(&fork_completed);
  }
  if (pthread_join(thread, NULL) != 0 || child_count == 0) _exit(2);
  report_trigger();
  int exit_code = 0;
  for (int status = 0; wait(&status) > 0;)
    if (status != 0) exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return exit_code;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  is_application_thread = true;
  sem_init(&fork_requested, 0, 0);
  sem_init(&fork_completed, 0, 0);
  if (arguments[3][0] == '1' && OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, NULL) != 1) return 2;
  library = dlopen("libshoal.so", RTLD_NOW);
  shoal_client* client;
  if (library == NULL || LOAD_FUNCTION(library, shoal_connect)(arguments[1], 60000, &client) != 0) return 2;
  return strcmp(arguments[2], "signal") == 0 ? run_signal_scenario(client) : run_fork_scenario(client);
}
