#!/bin/bash
# Checks formatting and runs the linters. Needs a build: scripts/build.sh all unit_tests.
# Usage: scripts/lint.sh [--quick]    --quick omits clang-tidy
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: check_files EXTENSION_PATTERN COMMAND...
check_files() {
  find . \( -path './build*' -o -name '.?*' \) -prune -o \
    -type f -regextype posix-extended -regex ".*\.($1)" -print0 | xargs -0 "${@:2}"
}

check_files 'c|cpp|h|proto' clang-format --dry-run --Werror
check_files sh shellcheck .ci/run
/usr/bin/python3 -m mypy .
/usr/bin/python3 scripts/check_layers.py src

# Debian 12 has no ruff package. Another version could format differently.
PATH=$PWD/build/tools/bin:$PATH
if ! command -v ruff >/dev/null && command -v micromamba >/dev/null; then
  micromamba create --yes --quiet --prefix "$PWD/build/tools" --channel conda-forge ruff=0.16.9
fi
if command -v ruff >/dev/null || [[ -v CI ]]; then
  ruff check
  ruff format --check
else
  echo "lint.sh: skipping ruff; install ruff or micromamba to run it" >&2
fi

[[ ${1:-} == --quick ]] || /usr/bin/python3 scripts/run_clang_tidy.py build
