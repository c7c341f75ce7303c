#!/bin/bash
# Runs tests/programs from the tarball with each toolchain of tests/support/toolchains.py.
# The default list needs the Debian 12 packages g++-11, gcc-11-plugin-dev, clang-22, llvm-22-dev,
# libclang-rt-19-dev and libclang-rt-22-dev.
# Usage: scripts/test_toolchains.sh [TOOLCHAIN...]
set -euo pipefail
cd "$(dirname "$0")/.."

(($# > 0)) || set -- gcc-11 gcc-12 gcc-14 gcc-16 clang-14 clang-19 clang-22 clang-19+libc++ \
  gcc-16+glibc-2.34 gcc+debian-13
scripts/package.sh
scripts/install_toolchains.sh gcc-14 gcc-16 debian-13
prefix=$(mktemp -d)
trap 'rm -rf "$prefix"' EXIT
tar --extract --strip-components=1 --directory "$prefix" --file build/dist/heddle-*.tar.gz
HEDDLE_BUILD_DIRECTORY=$prefix HEDDLE_TEST_TOOLCHAINS="$*" /usr/bin/python3 -m pytest --quiet \
  --numprocesses "$(nproc)" tests/semantics/test_{programs,instrumentation,optimizations}.py
