#!/bin/bash
# Usage: start_load_host.sh CLUSTER_DIRECTORY HOST STATE_DIRECTORY WORKER_COUNT SCHEDULE_TIME_US
# Starts one host of a synthetic load on separate machines, in the background: the nodes that the
# cluster file assigns to HOST, or else a load generator with WORKER_COUNT workers,
# each of which computes at most one record per SCHEDULE_TIME_US.
# CLUSTER_DIRECTORY is a copy of the whole directory of `heddle cluster init`. STATE_DIRECTORY gets
# the data, and a log and a file with the process ID of each process.
set -euo pipefail
bin_directory=$(realpath "$(dirname "$0")/../build/bin")
cluster_file=$(realpath "$1/cluster.toml")
host=$2
state_directory=$3
mkdir -p "$state_directory"

start_process() {
  local name=$1
  shift
  "$@" >"$state_directory/$name.out" 2>"$state_directory/$name.log" &
  echo $! >"$state_directory/$name.pid"
}

node_names=$(awk -F'"' -v host="$host" '/^name =/ { name = $2 } /^host =/ && $2 == host { print name }' "$cluster_file")
for name in $node_names; do
  start_process "$name" "$bin_directory/heddle" node --cluster "$cluster_file" --name "$name" \
    --directory "$state_directory/$name"
done
if [[ -z $node_names ]]; then
  start_process "load-${host//./-}" "$bin_directory/load_generator" "$cluster_file" "load-${host//./-}" \
    "$4" "$5" 1000
fi
