#!/bin/bash
# Packages a finished build. Both packages hold etcd and all libraries but glibc and libgcc.
# Usage: packaging/create_packages.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
umask 022

source_directory=$(realpath "$(dirname "$0")/..")
build_directory=$1
output_directory=$2
version=$(sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' "$build_directory/CMakeCache.txt")
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
prefix=$staging_directory/heddle-$version

# Copies the system files in the remaining arguments into the directory $1, with their licenses.
bundle_files() {
  local paths
  install -D -t "$1" "${@:2}"
  mapfile -t paths < <(realpath "${@:2}")
  # A package lists a file either with or without the leading /usr, so half of the lookups fail.
  dpkg-query --search "${paths[@]}" "${paths[@]#/usr}" >"$staging_directory/owners" 2>/dev/null ||
    (($? == 1))
  cut -d: -f1 "$staging_directory/owners" | sort -u | while read -r package; do
    install -D -m 644 "/usr/share/doc/$package/copyright" "$prefix/share/licenses/$package"
  done
}

# Copies the libraries of the remaining arguments into lib/heddle/$1 and makes them search there.
bundle_libraries() {
  local libraries
  mapfile -t libraries < <(ldd "${@:2}" |
    awk '$2 == "=>" && $1 !~ /^lib(c|dl|gcc_s|m|pthread|resolv|rt)\.so/ { print $3 }' | sort -u)
  bundle_files "$prefix/lib/heddle/$1" "${libraries[@]}"
  # DT_RPATH, unlike DT_RUNPATH, also applies to the dependencies of the bundled libraries.
  patchelf --force-rpath --set-rpath "\$ORIGIN/../lib/heddle/$1" "${@:2}"
}

stage_prefix() {
  install -D --strip -t "$prefix/bin" "$build_directory"/bin/{heddle,heddle-cc,heddle-c++}
  install -D -m 644 -t "$prefix/lib" "$build_directory/lib/libheddle_runtime.so"
  cp -r "$build_directory"/lib/{cmake,heddle} "$prefix/lib"
  mkdir -p "$prefix/share/doc"
  cp -r "$source_directory"/{README.md,CHANGELOG.md,docs} "$prefix/share/doc"
  cp -r "$source_directory/packaging/systemd" "$prefix/share"

  bundle_files "$prefix/libexec/heddle" /usr/bin/etcd
  bundle_libraries service "$prefix"/bin/*
  bundle_libraries runtime "$prefix/lib/libheddle_runtime.so"
  chmod -R u=rwX,go=rX "$prefix"
}

create_tarball() {
  tar --create --use-compress-program 'gzip -3' --owner=0 --group=0 --sort=name \
    --directory "$staging_directory" "heddle-$version" >"$1"
}

create_debian_package() {
  local root=$staging_directory/debian
  mkdir -p "$root"/{DEBIAN,usr/bin,usr/lib/cmake,usr/share/doc}
  install -D -m 644 -t "$root/usr/lib/systemd/system" "$prefix"/share/systemd/*.service
  install -D -m 644 -t "$root/usr/lib/sysusers.d" "$prefix/share/systemd/heddle.conf"
  mv "$prefix" "$root/usr/lib/heddle"
  ln --symbolic --relative "$root"/usr/lib/heddle/bin/* "$root/usr/bin"
  ln --symbolic --relative "$root/usr/lib/heddle/lib/cmake/Heddle" "$root/usr/lib/cmake"
  ln --symbolic --relative "$root/usr/lib/heddle/share/doc" "$root/usr/share/doc/heddle"
  cat >"$root/DEBIAN/control" <<CONTROL
Package: heddle
Version: $version
Architecture: amd64
Maintainer: The Heddle project
Installed-Size: $(du -sk "$root/usr" | cut -f1)
Depends: libc6 (>= $(getconf GNU_LIBC_VERSION | cut -d' ' -f2)), libgcc-s1
Suggests: g++, cmake, gdb
Section: devel
Priority: optional
Description: systematic concurrency testing for C and C++
 Heddle runs every thread interleaving of an unmodified test, up to a
 preemption bound, on one machine or on a cluster.
CONTROL
  dpkg-deb --root-owner-group -Zzstd -z3 --build "$root" "$1" >/dev/null
}

tarball=$output_directory/heddle-$version-linux-x86_64.tar.gz
debian_package=$output_directory/heddle_${version}_amd64.deb
mkdir -p "$output_directory"
stage_prefix
create_tarball "$tarball"
create_debian_package "$debian_package"
printf '%s\n' "$tarball" "$debian_package"
