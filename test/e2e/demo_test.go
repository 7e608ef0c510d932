package e2e

import (
	"os"
	"testing"
)

func TestDemoPassesAndLeavesNothing(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.with("TMPDIR", u.dir).json("demo").replayed().is("faults_contained", 1, "outsiders_compared", 1, "cut", 12)
	if left, err := os.ReadDir(u.dir); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestWithoutAClusterErrorsNameTheWayOut(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.json("version").is("semantics", 7)
	u.fails("reprise up", "jobs")
	u.fails("--key", "verify", "missing.evidence")
	u.fails("usage: reprise status JOB", "status")
	u.fails("unknown command", "token", "lst")
	u.contains(u.lastLine(u.fails("REPRISE_CONFIG", "jobs", "--json")).text("error"), "REPRISE_CONFIG")
	u.contains(u.lastLine(u.fails("unknown flag", "jobs", "--nope", "--json")).text("error"), "--nope")
	u.contains(u.lastLine(u.fails("unknown command", "nope", "--json")).text("error"), "nope")
}
