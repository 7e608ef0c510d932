# A script's own packages

**A job's packages are a read-only layer over a runner's environment, chosen once and recorded with their hashes.** The code is in `internal/script/packages`, and `internal/script/provide.go` joins it to a job.

## The problem

A package that only its researcher had failed on a runner. `requirements.txt` and a script's inline dependencies were ignored, adding a package meant restarting a runner, and `--unpack` wrote nothing to install from.

## The rule

1. The command parses requirements, and puts them into the manifest in a normal form. The runner parses them again, since anybody can send a manifest. uv gets only lines that were written from the parsed parts: a name, extras, bounds, a marker and hashes.
2. uv chooses versions as if installing into the environment, so what that has stays where it fits. The result, the **lock**, is logged ahead of the script's first request.
3. Every later start, helper, rerun and continuation installs the lock, and resolves nothing.
4. What the environment lacks goes into a cache entry whose key has the owner, the interpreter, the versions and the hashes. The sandbox shows only that entry.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a job's environment is | A layer | A fresh environment would need the client's own dependencies, IPython and Qiskit from the index for every job, and would lose the operator's tuned builds. |
| How Python finds it | A `sitecustomize` in the client's library | On `PYTHONPATH`, a backport hides the standard library, and `.pth` files are not read. In a virtual environment, uv would run an interpreter that reads them, outside the sandbox. |
| How uv learns what is there | A folder of stub `.dist-info`s | Pointed at the interpreter, it sees only one of its folders. `--dry-run --exact` on the stubs also names what is not needed, which gives the whole lock in one call. |
| Where a job is placed | A runner that installs offers `NAME+packages` too | A field in the offer would be a new replayed rule, and a runner's offer is read only at its start. |
| A cluster without an index | The runner checks its environment | Refusing would break every script that has a block for other tools, and whose packages are there. |
| Credentials | Only in a netrc file, which uv reads | In a URL they would be in `ps`, and in a `reprise.toml` that providers hold. Reprise never has them, and strips every address from uv's errors, as a path may have a token. |
| Surviving a power cut | The boot's id is in each key | Syncing thousands of files would stall a journal on the same disk. The price is a cold start after a reboot. |
| Who shares an entry | One researcher's jobs | Sharing by content would be safe under a sandbox, and would spare a class 29 of 30 installations. But a job's start time would show what others use. |
| An outage | A turn waits a minute, or an hour once the script has begun, and then counts as a crash | Waiting to the time limit would let one array hold every core for the whole outage. |

Before `cluster finalize`, a runner may be of the last release. So `--requirements` is refused, and a script's block gets a warning and is passed over, as that release did. Afterwards the manifest has format 4, which that release refuses to run.

## Measured

Seconds from `submit --wait` to its end, for an empty script with one core, on a local cluster that had two cores of a busy machine. The index was a Python server on loopback. Each pair is a new researcher's first and second job.

| Requirements | Cold | Warm |
|---|---|---|
| None | | 0.83 to 1.02 in five runs |
| NumPy and Qiskit, which the environment has | 1.11, 1.04, 1.07 | 0.97, 0.97, 1.00 |
| One small package | 1.22, 1.20, 1.29 | 0.98, 0.97, 1.17 |
| 150 small ones, eight levels deep | 2.52, 2.55, 2.48 | 1.66, 1.67, 1.66 |
| Six large ones, repacked from NumPy, SciPy, pandas, Qiskit, SymPy and Matplotlib: 62 MB of wheels, 4,900 modules | 12.1, 10.7, 9.8 | 1.17, 1.10, 1.14 |

Compiling is most of the last cold start. With uv's own `--compile-bytecode` it took 23.5 s in one run; leaving out packages' tests halved that. Compiling beside the running script would hide the rest, but would outlast short jobs and their limits. It was not built.
A warm first start still asks the index about each package, so that a new version is seen. A resume whose entry is there asks nothing.

## Wrong guesses

- uv asks the index even about installed packages, so an outage held up scripts that needed nothing. If the environment has every name, it is now tried without the index first.
- With `--no-deps`, uv gives no hash that the index does not state, as a folder or a plain file server does not. The other packages are excluded by name instead.
- uv does not see a `.dist-info` that is a link. Each stub is a folder with a link in it.
- Placed before the first entry that was not the standard library's, the layer came before that library wherever the runner had a `PYTHONPATH`.

## Limits

- An array's members, and those of its retries, share their versions on each runner until it restarts. Two runners can choose differently if the index changes between their first members. Each run of a schedule chooses anew.
- Entries in use are never evicted, so they can pass the cache's bound together. An installation stops when the disk has less than 1 GiB free.
- A version that replaces one of the environment's can break another of its packages that was not asked for, as under pip.
- An unmet `requires-python` gets only a warning, and constraints files are refused. An earlier release's command does not read a script's block.
- An outage is told from a refusal by uv's words, tested with uv 0.12. A wrong password fails a new job at once.
- uv unpacks wheels, and Python compiles them, outside the sandbox, though under the job's limits. A Python that the script starts with `-I` or an empty environment lacks the layer.
