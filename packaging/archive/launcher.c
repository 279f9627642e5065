// bin/shoal of the client archive. It is linked statically, and runs the client build through the archive's
// dynamic loader and libraries (journal/client-archive.md).
#define _GNU_SOURCE

#include <err.h>
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char* make_runtime_path(const char* prefix, const char* name) {
  char* path = NULL;
  if (asprintf(&path, "%s/libexec/shoal/%s", prefix, name) < 0) err(EXIT_FAILURE, "asprintf");
  return path;
}

int main(int argument_count, char** arguments) {
  char* launcher_path = realpath("/proc/self/exe", NULL);
  if (launcher_path == NULL) err(EXIT_FAILURE, "cannot resolve /proc/self/exe; /proc must be mounted");
  // The /proc/self/exe of the client is the loader, so it starts its child processes through this path.
  // The host's OpenSSL providers and preloaded libraries are built for other libraries than the archive's.
  if (setenv("SHOAL_LAUNCHER", launcher_path, 1) != 0 || setenv("OPENSSL_CONF", "/dev/null", 1) != 0 ||
      unsetenv("LD_PRELOAD") != 0 || unsetenv("LD_AUDIT") != 0)
    err(EXIT_FAILURE, "cannot change the environment");

  const char* prefix = dirname(dirname(launcher_path));
  // The loader is named "shoal", which becomes the process name. It expands $ORIGIN to the directory of the
  // client, which may contain the separators of a library path.
  char* loader_arguments[] = {
      make_runtime_path(prefix, "loader/shoal"), "--library-path", "$ORIGIN", "--argv0", arguments[0],
      make_runtime_path(prefix, "shoal")};
  const size_t loader_argument_count = sizeof(loader_arguments) / sizeof(char*);
  char** command = calloc(loader_argument_count + argument_count, sizeof(char*));
  if (command == NULL) err(EXIT_FAILURE, "calloc");
  memcpy(command, loader_arguments, sizeof(loader_arguments));
  memcpy(command + loader_argument_count, arguments + 1, argument_count * sizeof(char*));
  execv(command[0], command);
  err(EXIT_FAILURE, "cannot run %s", command[0]);
}
