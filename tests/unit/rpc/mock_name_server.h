#pragma once

#include <string>
#include <thread>

#include "base/file.h"

namespace heddle {

// A DNS server on a loopback port. It answers the first `failure_count` IPv4 queries for kHostName
// with NXDOMAIN, and the later ones with 127.0.0.77.
class MockNameServer {
 public:
  static constexpr char kHostName[] = "node.test";

  explicit MockNameServer(int failure_count);
  ~MockNameServer();

  const std::string& get_address() const { return address_; }

 private:
  void answer_queries(int failure_count) const;

  FileDescriptor socket_;
  std::string address_;
  std::thread thread_;
};

}  // namespace heddle
