// Result<T> holds a value or an Error. Status is a Result without a value; `{}` is success.
#pragma once

#include <concepts>
#include <optional>
#include <utility>
#include <variant>

#include "base/common/check.h"
#include "base/common/error.h"

namespace shoal {

template <typename T>
constexpr bool kIsOptional = false;
template <typename T>
constexpr bool kIsOptional<std::optional<T>> = true;

template <typename T>
class [[nodiscard]] Result {
 public:
  Result()
    requires std::same_as<T, std::monostate>
  = default;
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(std::nullopt_t /*absent*/)
    requires kIsOptional<T>
  {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}
  Result(ErrorCode code) : Result(Error{code, {}}) {}

  explicit operator bool() const& { return state_.index() == 0; }
  // `if (find(key))` would test for success where it appears to test the value.
  explicit operator bool() const&&
    requires(std::same_as<T, bool> || kIsOptional<T>)
  = delete;
  [[nodiscard]] ErrorCode code() const { return *this ? ErrorCode::kOk : error().code; }
  [[nodiscard]] const Error& error() const { return std::get<1>(state_); }

  T& operator*() & { return get_checked(*this); }
  const T& operator*() const& { return get_checked(*this); }
  T&& operator*() && { return std::move(get_checked(*this)); }
  T* operator->() { return &get_checked(*this); }
  const T* operator->() const { return &get_checked(*this); }

 private:
  static auto& get_checked(auto& result) {
    SHOAL_CHECK(result, "{}", result.error().to_string());
    return *std::get_if<0>(&result.state_);
  }

  std::variant<T, Error> state_;
};

using Status = Result<std::monostate>;

// Discards the value of `result`.
template <typename T>
Status to_status(const Result<T>& result) {
  return result ? Status() : Status(result.error());
}

}  // namespace shoal

// Each macro propagates the error of a Result. The CO_ forms are for coroutines.
#define SHOAL_TRY(expression) SHOAL_TRY_WITH(return, expression)
#define SHOAL_CO_TRY(expression) SHOAL_TRY_WITH(co_return, expression)
#define SHOAL_ASSIGN(target, expression) \
  SHOAL_ASSIGN_WITH(return, SHOAL_CONCATENATE(result_, __COUNTER__), target, expression)
#define SHOAL_CO_ASSIGN(target, expression) \
  SHOAL_ASSIGN_WITH(co_return, SHOAL_CONCATENATE(result_, __COUNTER__), target, expression)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define SHOAL_TRY_WITH(return_keyword, expression)            \
  do {                                                        \
    if (const auto& try_result = (expression); !try_result) { \
      return_keyword try_result.error();                      \
    }                                                         \
  } while (false)
#define SHOAL_ASSIGN_WITH(return_keyword, result, target, expression) \
  auto result = (expression);                                         \
  if (!result) return_keyword result.error();                         \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)
#define SHOAL_CONCATENATE(left, right) SHOAL_CONCATENATE_TOKENS(left, right)
#define SHOAL_CONCATENATE_TOKENS(left, right) left##right
