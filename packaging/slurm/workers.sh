#!/bin/bash
# Workers of a pool as a Slurm job array; see docs/operators/pools.md.
#
#   sbatch --array 1-60 workers.sh /shared/heddle/pools/POOL
#
#SBATCH --job-name heddle-worker
#SBATCH --cpus-per-task 8
#SBATCH --mem-per-cpu 1536M
#SBATCH --time 8:00:00
#SBATCH --requeue
set -eu

bundle=$(realpath "${1:?name the bundle of a pool}")
# The directory must be on a local disk, and must allow execution.
exec srun --cpus-per-task "$SLURM_CPUS_PER_TASK" \
  heddle node --cluster "$bundle/cluster.toml" --pool "$(basename "$bundle")" \
  --jobs "$SLURM_CPUS_PER_TASK" --directory "${TMPDIR:-/tmp}/heddle-$(id -u)"
