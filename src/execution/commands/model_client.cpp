#include "execution/commands/model_client.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"

namespace heddle {

ModelRequest::ModelRequest(uint64_t number, const ModelFile& working_directory, uint32_t umask) {
  reply_.request = {.number = static_cast<uint32_t>(number),
                    .working_directory = *working_directory,
                    .umask = umask};
}

ModelRequest& ModelRequest::add_number(uint64_t number) {
  reply_.request.arguments.at(argument_count_++) = number;
  return *this;
}

ModelRequest& ModelRequest::add_pointer(uint64_t offset) {
  reply_.request.pointer_mask |= 1U << argument_count_;
  return add_number(offset);
}

ModelRequest& ModelRequest::add_input(std::string_view bytes) {
  constexpr size_t kAlignment = 8;
  std::string& input = reply_.input;
  input.resize((input.size() + kAlignment - 1) / kAlignment * kAlignment);
  add_pointer(input.size());
  input += bytes;
  reply_.request.input_size = input.size();
  return *this;
}

ModelRequest& ModelRequest::add_text(const std::string& text) {
  return add_input({text.c_str(), text.size() + 1});
}

ModelRequest& ModelRequest::add_output(uint64_t size, bool is_counted) {
  reply_.request.output_size = std::min<uint64_t>(size, runtime_api::kMaxCommandDataBytes);
  reply_.request.is_output_counted = is_counted ? 1 : 0;
  return add_pointer(runtime_api::kMaxCommandDataBytes);
}

ModelRequest& ModelRequest::add_updated_input(std::string_view bytes) {
  reply_.request.output_offset = 0;
  reply_.request.output_size = bytes.size();
  return add_input(bytes);
}

ModelResponse ModelClient::send_request(const ModelRequest& request) {
  for (const int descriptor : std::exchange(unused_descriptors_, {})) {
    exchange_request(ModelRequest(ModelRequest::Kind::kClose).add_number(descriptor));
  }
  return exchange_request(request);
}

ModelResponse ModelClient::exchange_request(const ModelRequest& request) {
  const std::string message = exchange_(request.get_reply());
  ModelResponse response;
  if (message.size() < sizeof response.result ||
      message.size() - sizeof response.result > request.get_reply().request.output_size) {
    throw Error(ErrorCode::kUnavailable, "the test process sent an invalid answer to a command");
  }
  std::memcpy(&response.result, message.data(), sizeof response.result);
  response.output = message.substr(sizeof response.result);
  return response;
}

ModelFile ModelClient::adopt_file(int descriptor) {
  return {new int(descriptor), [this](const int* unused) {
            unused_descriptors_.push_back(*unused);
            delete unused;
          }};
}

}  // namespace heddle
