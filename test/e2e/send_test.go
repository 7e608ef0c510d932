package e2e

import "testing"

func TestASendIsSavedOnceUnderItsRequestID(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	job := u.submit("counter.star")
	for range 2 {
		u.json("send", job, "5", "--reply", "--request-id", "first").is("reply", 5)
	}
	u.json("send", job, "2", "--reply", "--request-id", "first").is("reply", 7)
	u.json("finish", job, "--wait").is("result.total", 7)
	u.json("send", job, "5", "--reply", "--request-id", "first").is("reply", 5)
}
