#!/bin/bash
# Runs the unit, end-to-end and fault tests of the servers and the client under ThreadSanitizer.
# Reports are written to build-tsan/reports.
set -euo pipefail
cd "$(dirname "$0")/.."

# The unit tests of the protocols run in a single-threaded simulation.
unit_tests=({base,metadata,rpc}_test)
cmake --preset release -B build-tsan -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-g1 -fsanitize=thread"
cmake --build build-tsan --parallel "$(nproc)" --target heddle "${unit_tests[@]}"
# Test programs use Heddle's own runtime, which replaces the sanitizer's.
cmake --preset release
cmake --build build --target heddle-cc
ln -sf "$PWD/build/bin/heddle-cc" build-tsan/bin

rm -rf build-tsan/reports
mkdir build-tsan/reports
export HEDDLE_BUILD_DIRECTORY=$PWD/build-tsan
export TSAN_OPTIONS="log_path='$PWD/build-tsan/reports/report' exitcode=0"
# Debian's gRPC, RocksDB and OpenSSL are not instrumented.
TSAN_OPTIONS+=" ignore_noninstrumented_modules=1"
TSAN_OPTIONS+=" suppressions='$PWD/tests/cluster/thread_sanitizer.supp'"
for name in "${unit_tests[@]}"; do "build-tsan/tests/$name" --gtest_brief=1; done
/usr/bin/python3 -m pytest --quiet tests/cluster tests/faults tests/cli/test_stop_and_resume.py
! grep --recursive SUMMARY build-tsan/reports
