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

func TestARepeatedSendPrintsTheFirstOfManyReplies(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	job := u.start("progress", `
def main(args):
    asker = recv().origin
    for n in range(1000000):
        reply(asker, n)
        sleep(0.01)
`)
	for range 5 {
		u.json("send", job, "--reply", "--request-id", "once").is("reply", 0)
	}
}
