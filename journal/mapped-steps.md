# Steps on several runners

## Problem

A script had one runner's cores, and a scan over a hundred geometries could use many more.

## How a function reaches another machine

| Option | Against |
|---|---|
| Pickle it by name, and import the script there | The script needs a guard around its top level, and lambdas and closures fail. |
| Pickle it by value | A dependency in every environment. Whatever it refers to must pickle too. |
| **Run the script there against its record, as far as the map** | Each helper repeats the earlier work that is not in a step. |

Only the last was built, since a resume does that already. A helper is a job of its own, so the grid needed no new rule, and places, limits and resumes it like any script.
Its token may read the job that it helps. The gateway makes its submission, so that a job's token cannot choose a program.

## Who computes what

A script that waited for its helpers would hold the cores that they wait for. So it works from the first share and helpers start from the last. It waits only for one that has begun its share, and at most one waits for a runner.
Whatever a helper has not done, the script does, and so an exception is raised where the user expects it. A call may then run twice, which is why it cannot use a device.

The script takes a helper's result only if the arguments and [the function's variables](bugs/a-helper-computed-with-other-values.md) match, and logs it as its own with what the call printed, emitted and saved. Reruns and evidence therefore know nothing of helpers.

Python's reads are compared call by call, but [compiled code's cannot be seen](bugs/a-helper-read-other-files-in-compiled-code.md). So by default both sides must be sandboxes with the same files, and `anywhere=True` is the user's word that this does not matter.

Generators that calls share would give each helper the same numbers. Each call gets them seeded anew, and they are put back afterwards.
