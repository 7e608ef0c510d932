#!/bin/sh
# Lends four Slurm nodes to a Reprise cluster as runners. When an allocation ends, its runner hands its scripts back, and they go on at another.
#
#   reprise token create slurm --join runner --expires 72h
#   sbatch examples/runner.sbatch slurm.json
#
#SBATCH --job-name=reprise-runner --array=1-4
#SBATCH --cpus-per-task=16 --mem=64G --time=24:00:00
#SBATCH --signal=B:TERM@30

# Each task keeps its key and name in a folder that outlasts it, so only its first allocation needs a valid token.
# For more runners at once, submit other numbers, such as --array=5-8.
# A new allocation finds the cluster by the reprise.toml in that folder, so copy the present one there when journal nodes change.
# The runner itself keeps a tenth of the memory, for its scripts' records.
exec reprise join "$1" --dir "$HOME/reprise-runners/$SLURM_ARRAY_TASK_ID" \
  --data "${TMPDIR:-/tmp}/reprise-runner-$SLURM_JOB_ID" --metrics 127.0.0.1:0 \
  --cores "$SLURM_CPUS_PER_TASK" --memory "$((SLURM_MEM_PER_NODE * 9 / 10))M"
