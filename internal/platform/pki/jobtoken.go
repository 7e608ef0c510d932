package pki

import (
	"fmt"
	"strconv"
	"strings"
)

const jobTokenPrefix = "job."

// JobToken returns the token with which the runner that has a secret acts for a job.
func JobToken(job uint64, secret string) string {
	return fmt.Sprintf("%s%d.%s", jobTokenPrefix, job, secret)
}

// ParseJobToken returns the job of such a token, and the hash of its secret. The job of any other token is 0.
func ParseJobToken(token string) (job uint64, secret TokenHash) {
	rest, isJobs := strings.CutPrefix(token, jobTokenPrefix)
	if !isJobs {
		return 0, secret
	}
	digits, text, _ := strings.Cut(rest, ".")
	job, _ = strconv.ParseUint(digits, 10, 64) // It is 0 unless they are a number.
	return job, HashToken(text)
}
