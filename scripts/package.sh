#!/bin/bash
# Builds Heddle and writes a relocatable tarball and a Debian package to build/dist.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh heddle heddle-cc heddle-c++
packaging/create_packages.sh build build/dist
