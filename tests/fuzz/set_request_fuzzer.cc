// The input selects a sequence of requests to one replica set, which must answer or refuse each.
#include <cstdint>

#include "test_set/request_sequence.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  shoal::run_request_sequence({reinterpret_cast<const char*>(data), size});
  return 0;
}
