#!/bin/bash
# Installs the missing Debian packages and builds Heddle into build/bin.
# Usage: scripts/build.sh [TARGET...]
set -euo pipefail
cd "$(dirname "$0")/.."

case $(</etc/debian_version) in
  12*) gcc_version=12 ;;
  13*) gcc_version=14 ;;
  *) gcc_version=$(gcc -dumpversion) ;;
esac

missing_packages=()
while read -r package; do
  if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
    missing_packages+=("$package")
  fi
done < <(sed "s/VERSION/$gcc_version/" scripts/packages.txt)

if ((${#missing_packages[@]} > 0)); then
  apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q)
  ((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
  "${apt_get[@]}" update
  "${apt_get[@]}" install -y --no-install-recommends "${missing_packages[@]}"
fi

cmake --preset release --log-level=WARNING
cmake --build build --parallel "$(nproc)" --target "${@:-all}"
