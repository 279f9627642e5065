// Usage: churn CONFIG fill|rename COUNT. Creates COUNT names in /large, or makes COUNT renames of 256 of
// them.
#include <shoal/shoal.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

namespace {

void check_result(int result) {
  if (result == 0) return;
  std::fprintf(stderr, "%s\n", shoal_get_last_error());
  std::_Exit(2);
}

}  // namespace

int main(int, char** arguments) {
  shoal_client* client = nullptr;
  check_result(shoal_connect(arguments[1], 30000, &client));
  const bool is_fill = std::string(arguments[2]) == "fill";
  if (is_fill) check_result(shoal_mkdir(client, "/large", 0755));
  const long count = std::atol(arguments[3]);
  std::atomic<long> next_index = 0;
  const int thread_count = 256;
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (int thread_index = 0; thread_index < thread_count; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      std::string source = "/large/" + std::to_string(thread_index);
      std::string destination = source + ".claimed";
      for (long index = 0; (index = next_index++) < count; source.swap(destination)) {
        const std::string path = "/large/" + std::to_string(index);
        check_result(is_fill ? shoal_publish(client, path.c_str(), "", 0, 0644, SHOAL_NOREPLACE)
                             : shoal_rename(client, source.c_str(), destination.c_str(), 0));
      }
    });
  }
}
