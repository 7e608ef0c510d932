package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/platform/ports"
	"github.com/reprise-grid/reprise/test/tier"
)

// initialised returns a user who has run `reprise init` for this machine.
func initialised(t *testing.T) user {
	tier.RealClock(t)
	u := newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok("init", "--dir", ".reprise", "--archive", "archive", "127.0.0.1:1", "127.0.0.1:3", "127.0.0.1:5")
	u.moveToFreePorts(6)
	return u
}

// moveToFreePorts replaces the ports from 1 to n, with which the default folder was made.
func (u user) moveToFreePorts(n int) {
	for i, address := range must(ports.Free(n))(u.T) {
		u.mistype(fmt.Sprintf("'127.0.0.1:%d'", i+1), "'"+address+"'")
		u.write(".reprise/client.json", strings.Replace(u.read(".reprise/client.json"), fmt.Sprintf(`127.0.0.1:%d"`, i+1), address+`"`, 1))
	}
}

func TestTheFirstWaitFoundsTheClusterAndClaimsTheNamesIssued(t *testing.T) {
	t.Parallel()
	u := initialised(t)
	u.copyFolder("backup")
	u.contains(u.change("add-agent", "acme", "--offline"), "agent-3")
	u.contains(u.change("add-agent", "bolt", "--offline", "--dir", "backup"), "agent-4")
	u.contains(u.change("add-worker", "2", "--offline", "--dir", "backup"), "worker-4, worker-5")
	u.fails("a founding needs every journal node", "cluster", "wait", "--timeout", "1s")
	u.fails("has yet to be founded", "up", "--detach")
	u.change("wait")
	ada, _ := u.researcher("ada")
	ada.json("submit", filepath.Join(examples, "shots.star"), "--wait").is("state", "succeeded")
	for _, file := range []string{".reprise/client.json", "ada.json"} {
		if strings.Contains(u.read(file), `"founding"`) {
			t.Errorf("%s has a right to found", file)
		}
	}
	u.ok("down")
	_, advice := u.run(0, "up", "--detach", "--lanes", "3") // No node would start if the file were given that number.
	u.contains(advice, "`reprise cluster --help`")
	u.contains(u.change("add-agent", "cirq"), "agent-5")
	u.contains(u.change("add-worker"), "worker-6")
}

func TestARestoreEndsTheRightToFound(t *testing.T) {
	t.Parallel()
	u, old := initialised(t), newUser(t)
	t.Cleanup(func() { old.ok("down") })
	old.ok("up", "--detach", "--lanes", "1", "--archive", "archive")
	counter := old.submit("counter.star")
	old.json("send", counter, "5", "--reply").is("reply", 5)
	old.archiveReplaysPast(old.json("cluster").number("epoch"))
	old.ok("down")

	u.ok("restore", "--from", filepath.Join(old.dir, ".reprise/archive"), "--dir", ".reprise")
	if strings.Contains(u.read(".reprise/client.json"), `"founding"`) {
		t.Error("the restored folder has a right to found")
	}
	u.ok("up", "--detach")
	u.change("wait")
	u.json("send", counter, "2", "--reply").is("reply", 7)
}
