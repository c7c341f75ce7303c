// The one-machine mode: a storage node, a coordinator and a worker in one process, which all
// commands on a data directory share. It exits when it has no session and no active run.
#pragma once

#include <filesystem>

namespace heddle {

inline constexpr char kEmbeddedStorageName[] = "storage-0";
inline constexpr char kEmbeddedCoordinatorName[] = "coordinator-0";

inline constexpr char kStorageDirectoryName[] = "storage";
inline constexpr char kMetadataFileName[] = "metadata";  // Only earlier releases wrote it.
// A subdirectory of the data directory with mode 0700, which is the sockets' access control.
inline constexpr char kServerDirectoryName[] = "server";
inline constexpr char kSessionSocketName[] = "session";
inline constexpr char kRpcSocketName[] = "rpc";

// `data_directory` is absolute. `listener` is the session socket, with a connection pending.
[[noreturn]] void run_embedded_server(const std::filesystem::path& data_directory,
                                      uint32_t slot_count, int listener);

}  // namespace heddle
