#!/bin/sh
# Lends Slurm nodes to a Reprise cluster as runner-1 to runner-4, whose credentials `reprise cluster add-runner 4` has issued.
# When an allocation ends, its runner hands its scripts back, and they go on at another.
#
#   sbatch examples/runner.sbatch /shared/grid/reprise.toml
#
#SBATCH --job-name=reprise-runner --array=1-4
#SBATCH --cpus-per-task=16 --mem=64G --time=24:00:00
#SBATCH --signal=B:TERM@30

# The runner itself keeps a tenth of the memory, for its scripts' records.
exec reprise node "runner-$SLURM_ARRAY_TASK_ID" --cluster "$1" \
  --data "${TMPDIR:-/tmp}/reprise-runner-$SLURM_JOB_ID" --metrics 127.0.0.1:0 \
  --cores "$SLURM_CPUS_PER_TASK" --memory "$((SLURM_MEM_PER_NODE * 9 / 10))M"
