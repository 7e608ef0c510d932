# A waiting job's replies were read without its services'

- **Found by.** An independent tester (a model), on the running system.
- **Showed.** `ReadReplies` was opened for a job that waited, through an epoch ahead. It left out the service's replies, and said that all had come.
- **Cause.** Services were listed as the stream opened, and a job has none until it starts.
- **Fix.** The reading begins once each job has started, or the last wanted epoch has passed.
- **Test.** `TestRepliesAreReadFromTheServicesOfAJobThatStartsMeanwhile`.
- **Cost and limits.** The request's other jobs wait meanwhile.
