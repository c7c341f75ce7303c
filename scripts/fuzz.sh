#!/usr/bin/env bash
# Fuzzes the chunk, record and prefix decoders in parallel, under ASan and UBSan.
# Usage: scripts/fuzz.sh [SECONDS]   (default 600)
# Corpora, logs and failing inputs are in build-fuzz/corpus.
set -euo pipefail
cd "$(dirname "$0")/.."
duration_seconds=${1:-600}
names=(chunk record prefix)

cmake --preset release -B build-fuzz -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_CXX_FLAGS="-g1 -fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-recover=all"
cmake --build build-fuzz --target write_fuzz_corpus "${names[@]/%/_fuzzer}"

mkdir -p build-fuzz/corpus
cd build-fuzz/corpus
../bin/write_fuzz_corpus
declare -A process_ids
for name in "${names[@]}"; do
  "../bin/${name}_fuzzer" -max_total_time="$duration_seconds" -timeout=60 "$name" 2>"$name.log" &
  process_ids[$name]=$!
done

exit_code=0
for name in "${names[@]}"; do
  wait "${process_ids[$name]}" || exit_code=1
  echo "$name: $(tail -n 1 "$name.log")"
done
exit "$exit_code"
