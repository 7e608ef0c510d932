# A job that had not started read `running`

**How it showed.** 15 s after one data lane of two lost its majority, 6 of 12 new jobs were sent there, and read `running` for ever.

**Found by.** A trial of the running system, as an operator would use it.

**Cause.** A job's state is the grid's, which knows only that it admitted the job. And all steering of new jobs ended once a lane was silent.

**Fix.** The control lane's leader knows the last epoch that a silent lane began. A job admitted after that reads `starting`, and names the lane. New jobs pass a silent lane over, once every lane has begun. Without that condition, a slow founding made the first job job 2.
The API has this as a flag, not a state, since released Python clients fail on a state that they do not know. It takes up to 2 s to show.

**Tests.** `TestAJobInADeadLaneIsNotCalledRunning`.
