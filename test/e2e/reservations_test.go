package e2e

import "testing"

func TestReservationsAreNotCutInSilence(t *testing.T) {
	t.Parallel()
	u := newOperator(t)
	job := u.start("many", `
def main(args):
    for i in range(10001):
        book("beta/a0", 0.1, at = now() + 10000 + i, wait = False)
    recv(kind = "finish")
`)
	u.eventually("a list that is cut says so", func() bool {
		_, note := u.run(0, "reservations", "--job", job, "--limit", "20000")
		return note != ""
	})
	u.json("reservations", "--job", job, "--limit", "20000").is("reservations.#", 10000)
}
