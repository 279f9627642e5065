#include "c_api/call.h"

#include <pthread.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <cstring>

namespace shoal::c_api {
namespace {

// Not a std::string, since it also reports that memory has run out.
thread_local std::array<char, PATH_MAX> last_error_message;

// Several times the thread-local variables of this library and of the C++ runtime.
constexpr std::size_t kThreadStorageBytes = 32 * kKiB;

// The key's value is the thread's last_error_message, or null before that is allocated.
pthread_key_t get_error_message_key() {
  static const pthread_key_t kKey = [] {
    pthread_key_t key = 0;
    SHOAL_CHECK(::pthread_key_create(&key, nullptr) == 0);
    return key;
  }();
  return kKey;
}

}  // namespace

bool try_allocate_thread_storage() noexcept {
  if (::pthread_getspecific(get_error_message_key()) != nullptr) return true;
  // NOLINTBEGIN(cppcoreguidelines-no-malloc): a failed operator new would use the exception state.
  void* volatile memory = std::malloc(kThreadStorageBytes);
  if (memory == nullptr) return false;
  std::free(memory);
  // NOLINTEND(cppcoreguidelines-no-malloc)
  static_cast<void>(std::current_exception());
  return ::pthread_setspecific(get_error_message_key(), last_error_message.data()) == 0;
}

int report_error(const Error& error) { return report_error(to_errno(error.code), error.message); }

int report_error(int error_number, std::string_view message) {
  if (message.empty()) message = ::strerrordesc_np(error_number);
  last_error_message.at(message.copy(last_error_message.data(), last_error_message.size() - 1)) = '\0';
  return -error_number;
}

int report_current_exception() noexcept {
  try {
    throw;
  } catch (const ClientFailure& failure) {
    return report_error(failure.error_number, failure.what());
  } catch (...) {
    const FatalError error = describe_current_exception();
    return report_error(error.error_number, error.message);
  }
}

Status check_not_null(std::initializer_list<PointerArgument> arguments) {
  for (const auto& [name, value] : arguments) {
    if (value == nullptr) return make_error(ErrorCode::kInvalidArgument, "{} is NULL", name);
  }
  return {};
}

Status check_buffer(PointerArgument buffer, std::size_t length) {
  if (length > SSIZE_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "length={} exceeds SSIZE_MAX", length);
  }
  return length == 0 ? Status() : check_not_null({buffer});
}

Status check_not_negative(std::string_view name, off_t value) {
  return value >= 0 ? Status() : make_error(ErrorCode::kInvalidArgument, "{}={} is negative", name, value);
}

Status check_offset_and_length(off_t offset, off_t length) {
  SHOAL_TRY(check_not_negative("offset", offset));
  SHOAL_TRY(check_not_negative("length", length));
  if (length <= INT64_MAX - offset) return {};
  return make_error(ErrorCode::kInvalidArgument, "offset={} plus length={} overflows", offset, length);
}

Result<RenameMode> parse_rename_flags(unsigned flags) {
  if (flags == 0) return RenameMode::kReplace;
  if (flags == SHOAL_NOREPLACE) return RenameMode::kNoReplace;
  return make_error(ErrorCode::kInvalidArgument, "flags={:#x} is neither 0 nor SHOAL_NOREPLACE", flags);
}

}  // namespace shoal::c_api

const char* shoal_get_last_error() {
  if (!shoal::c_api::try_allocate_thread_storage()) return "out of memory";
  // The compiler may compute the address of a thread-local variable before the check above.
  return static_cast<const char*>(::pthread_getspecific(shoal::c_api::get_error_message_key()));
}
