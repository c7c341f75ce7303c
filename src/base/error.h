// The error convention: synchronous code throws Error; asynchronous code passes a Result.
#pragma once

#include <functional>
#include <stdexcept>
#include <string>
#include <utility>
#include <variant>

namespace heddle {

enum class ErrorCode {
  kInvalidInput,      // Bad usage or input. A retry cannot succeed.
  kNotFound,          // The named run, program or object does not exist.
  kUnavailable,       // A node, a quorum or a resource is unavailable. A retry may succeed.
  kPermissionDenied,  // The caller's role does not permit the request.
  kCorruptData,       // Stored or received bytes fail validation.
  kInternal,
};

class Error : public std::runtime_error {
 public:
  Error(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}
  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

template <typename Value = std::monostate>
class Result {
 public:
  Result(Value value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  bool is_ok() const { return state_.index() == 0; }
  const Error& get_error() const { return std::get<1>(state_); }

  // Throws the error if there is no value.
  Value& get_value() {
    if (!is_ok()) throw Error(get_error());
    return std::get<0>(state_);
  }

 private:
  std::variant<Value, Error> state_;
};

template <typename Value = std::monostate>
using Callback = std::function<void(Result<Value>)>;

}  // namespace heddle
