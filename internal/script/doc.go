// Package script runs a Python script as a job, resumes it, and reruns it offline.
//
// The script's client never reaches the cluster. It names each request by its place, and asks a host in this package.
// If the job's record has that place, the host gives the recorded answer, or stops the script if the request differs.
// Otherwise it acts, through a link to the job. A rerun is a host without a link.
//
// Entries, output and commands all go to the job in one ordered stream. So whatever a crash cuts off is a suffix, and
// a command that has reached a device has in the record all that led to it. Nothing therefore waits to be saved,
// except before a call that acts outside the job. journal/scripts.md has the reasons.
package script
