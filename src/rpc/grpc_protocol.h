// What both ends of a gRPC connection agree on.
#pragma once

#include <string>

#include "rpc/revocation_list.h"

namespace heddle {

// Sent with every call. A server refuses any other version, so increase it with each change that
// an older node would misread.
inline constexpr char kProtocolVersionHeader[] = "heddle-protocol-version";
inline constexpr char kRpcProtocolVersion[] = "5";

// The size of a request that is not small, so that a server can refuse it before it is received.
inline constexpr char kRequestBytesHeader[] = "heddle-request-bytes";

inline constexpr int kMaxMessageBytes = 64 << 20;
// A server takes and sends such messages however many bytes it holds, so that bulk data cannot
// displace heartbeats and queries.
inline constexpr size_t kMaxSmallMessageBytes = size_t{32} << 10;

// One end of a mutual TLS connection, in PEM format. The common name of a certificate is its role,
// and a server's certificate has its node name as a DNS name.
struct TlsIdentity {
  std::string authority_certificate;
  std::string certificate;
  std::string private_key;
  RevocationList revoked_certificates;  // A peer with one of them is refused.
};

}  // namespace heddle
