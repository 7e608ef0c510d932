# The circuits of a list that failed ran twice

**How it showed.** An isolated device's process was killed during a list of six. Five ran again under the same ids, despite `once=True`.

**Found by.** Two independent testers (models).

**Cause.** An error from `run_together` meant "the first has failed, and none has run". The kit's own errors, and any accident in a provider's code, were read that way too.

**Fix.** An error or a panic fails every command of the list. Only a list of results that is shorter than the job says that the rest have not run. An empty one has the kit halve the job, so a vendor's refusal ends at the circuit that caused it.

**Tests.** `TestNoCircuitOfAJobThatFailsIsGivenAgain`, `TestCircuitsThatTheDeviceSaysHaveNotRunComeAgain`.

**Cost.** A provider that raises to refuse its first circuit now fails the others too. It must return `[error]`, or `[]`. Keeping the old meaning for a provider's own exceptions was rejected: a broken connection raises one after the job has been sent.
