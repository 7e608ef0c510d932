# The check of repeats read an old clock

**How it showed.** In seed 2701100358753, a grid did not know a job that had been accepted 2 s before.

**Found by.** A run of 900 seeds with the machines far apart.

**Cause.** After a power cut, logical time jumped by an hour, and the grid rightly forgot the job. It answered in that very epoch, which the simulator's own clock had yet to read.

**Fix.** The check goes by the time of the epoch that the answer names. A real gateway passes on the refusal in that case, as it does when no grid answers, and the client's next repeat finds the job in the catalog.
