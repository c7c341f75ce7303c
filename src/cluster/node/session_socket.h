// The Unix socket whose connections tell the embedded server which clients are alive.
//
// The server first sends kSessionReady, or the reason why it cannot start. The client may then send
// the ID of a run, whose current generation the server cancels when the connection ends. After the
// client's shutdown, the server answers kSessionClosed, unless it exits. A server that fails sends
// the cause and exits.
#pragma once

#include <optional>

#include "base/file.h"

namespace heddle {

inline constexpr std::string_view kSessionReady = "ready";
inline constexpr std::string_view kSessionClosed = "closed";

// Replaces any socket at `path`.
FileDescriptor listen_for_sessions(const std::string& path);

// Returns nothing if no server listens at `path`.
std::optional<FileDescriptor> connect_session(const std::string& path);

// Does nothing if the peer has disconnected.
void send_session_message(int descriptor, std::string_view message);

// Blocks. Returns an empty string once the peer has disconnected.
std::string receive_session_message(int descriptor);

}  // namespace heddle
