/* Publishes files from several threads through one client, and checks them through another.
 *
 *   cc publish.c $(pkg-config --cflags --libs shoal) -pthread -o publish
 *   ./publish /etc/shoal/client.toml results 1000
 */
#include <errno.h>
#include <pthread.h>
#include <shoal/shoal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kThreadCount = 8, kFileSize = 4096, kPathSize = 4096, kConnectTimeoutMs = 10000 };

static shoal_client* writer;
static shoal_client* reader;
static const char* directory_path;
static long file_count;

static void check_result(ssize_t result, const char* operation, const char* path) {
  if (result >= 0) return;
  fprintf(stderr, "%s %s: %s\n", operation, path, shoal_get_last_error());
  _Exit(EXIT_FAILURE);
}

static void check_condition(int condition, const char* description, const char* path) {
  if (condition) return;
  fprintf(stderr, "%s: %s\n", path, description);
  _Exit(EXIT_FAILURE);
}

/* The sequence that POSIX programs use. shoal_publish has the same effect with fewer requests. */
static void write_and_rename(const char* path, const char* content) {
  char temporary_path[kPathSize + sizeof ".tmp"];
  snprintf(temporary_path, sizeof temporary_path, "%s.tmp", path);
  shoal_file* file;
  check_result(shoal_open(writer, temporary_path, O_WRONLY | O_CREAT | O_EXCL, 0666, &file), "create", path);
  check_result(shoal_pwrite(file, content, kFileSize, 0), "write", path);
  check_result(shoal_fsync(file), "fsync", path);
  check_result(shoal_close(file), "close", path);
  check_result(shoal_rename(writer, temporary_path, path, SHOAL_NOREPLACE), "rename", path);
}

static void verify_file(const char* path, const char* expected_content) {
  char content[kFileSize + 1];
  shoal_file* file;
  check_result(shoal_open(reader, path, O_RDONLY, 0, &file), "open", path);
  const ssize_t size = shoal_pread(file, content, sizeof content, 0);
  check_result(size, "read", path);
  check_condition(size == kFileSize && memcmp(content, expected_content, kFileSize) == 0, "wrong content",
                  path);
  check_result(shoal_close(file), "close", path);
}

static void* publish_files(void* first_index) {
  for (long index = *(long*)first_index; index < file_count; index += kThreadCount) {
    char path[kPathSize];
    char content[kFileSize] = {0};
    snprintf(path, sizeof path, "%s/sample-%ld.vcf", directory_path, index);
    snprintf(content, sizeof content, "result %ld\n", index);

    struct stat status;
    check_condition(shoal_stat(reader, path, &status) == -ENOENT, "expected ENOENT before the publish", path);
    if (index % 2 == 0) {
      write_and_rename(path, content);
    } else {
      check_result(shoal_publish(writer, path, content, kFileSize, 0666, SHOAL_NOREPLACE), "publish", path);
    }
    verify_file(path, content);
  }
  return NULL;
}

static long count_entries(void) {
  shoal_directory* directory;
  check_result(shoal_opendir(reader, directory_path, &directory), "opendir", directory_path);
  shoal_directory_entry entry;
  long entry_count = 0;
  int result;
  while ((result = shoal_readdir(directory, &entry)) == 1) ++entry_count;
  check_result(result, "readdir", directory_path);
  check_result(shoal_closedir(directory), "closedir", directory_path);
  return entry_count;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4 || (file_count = strtol(arguments[3], NULL, 10)) <= 0) {
    fprintf(stderr, "usage: %s CLIENT_TOML NEW_DIRECTORY FILE_COUNT\n", arguments[0]);
    return 2;
  }
  const char* config_path = arguments[1];
  directory_path = arguments[2];
  check_result(shoal_connect(config_path, kConnectTimeoutMs, &writer), "connect", config_path);
  check_result(shoal_connect(config_path, kConnectTimeoutMs, &reader), "connect", config_path);
  check_result(shoal_mkdir(writer, directory_path, 0777), "mkdir", directory_path);

  pthread_t threads[kThreadCount];
  long first_indexes[kThreadCount];
  for (int index = 0; index < kThreadCount; ++index) {
    first_indexes[index] = index;
    const int error_number = pthread_create(&threads[index], NULL, publish_files, &first_indexes[index]);
    check_condition(error_number == 0, "pthread_create failed", directory_path);
  }
  for (int index = 0; index < kThreadCount; ++index) pthread_join(threads[index], NULL);

  check_condition(count_entries() == file_count, "the listing has a wrong number of entries", directory_path);
  check_result(shoal_disconnect(reader), "disconnect", config_path);
  check_result(shoal_disconnect(writer), "disconnect", config_path);
  printf("Published and verified %ld files in %s\n", file_count, directory_path);
  return EXIT_SUCCESS;
}
