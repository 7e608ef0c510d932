# A service that was newer than its caller was not heard

- **Found by.** An independent tester (a model), on the running system.
- **Showed.** A job waited for another, and meanwhile its service was submitted again. The service's replies never reached the job's clients, and the service's own clients heard the job.
- **Cause.** The search for who may be heard told a call from an answer by which job had the lower id.
- **Fix.** A crossing is a call if its sender links to the job.
- **Test.** `TestCallsAreToldFromAnswersThoughAServiceIsNewerThanItsCaller`.
- **Cost and limits.** The search looks up each sender that it meets.
