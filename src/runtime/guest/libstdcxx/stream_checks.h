#pragma once

namespace heddle::runtime {

// Each operation on a stream constructs a sentry, and may change the stream's state.
void check_stream_operation(void* stream);

}  // namespace heddle::runtime
