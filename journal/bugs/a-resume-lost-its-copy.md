# A resume lost its copy of the files

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** After a takeover or `kill -9`, a resume failed for want of a file.
- **Cause.** The dismissed run cleared the folder that both used. A killed run's copy passed for the user's own folder.
- **Fix.** A dismissed run clears nothing, and a job that began in a copy keeps to one.
- **Test.** `folder_test.go`, for the second.
