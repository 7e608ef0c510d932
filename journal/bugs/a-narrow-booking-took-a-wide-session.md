# A narrow booking took a wide session

- **Showed.** With 3 qubits booked, the first job of `get_backend().session()`, of 8 qubits, failed there beside idle devices of 20.
- **Found by.** An independent tester (a model).
- **Cause.** The session took the booking's device before it had seen a job.
- **Fix.** If that device does not suit the first job, the block gets a session of its own.
- **Test.** `test_a_sessions_first_job_decides_whether_a_narrow_booking_will_do`.
