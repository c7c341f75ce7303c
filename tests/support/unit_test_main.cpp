#include <gtest/gtest.h>

#include <cstdio>
#include <cstdlib>

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  const int exit_code = RUN_ALL_TESTS();
  // As in `heddle`, OpenSSL's exit handler must not run beside a thread of gRPC.
  std::fflush(nullptr);
  std::_Exit(exit_code);
}
