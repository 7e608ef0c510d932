package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// unfinalized returns the users of a cluster that the fifth release has founded, and that runs the sixth under the fifth's rules. Its counter stands at 5.
func unfinalized(t *testing.T) (fifth, sixth, u user, counter string) {
	t.Parallel()
	fifth, u = fifthRelease.users(t)
	sixth = fifth
	sixth.binary = sixthRelease.binary(t)
	fifth.ok("up", "--detach", "--lanes", "1", "--archive", "archive")
	counter = fifth.submit("counter.star")
	fifth.ok("down")
	sixth.ok("up", "--detach")
	sixth.json("send", counter, "5", "--reply").is("reply", 5)
	sixth.json("cluster").is("semantics", fifthRelease.semantics)
	return fifth, sixth, u, counter
}

func TestAnUnfinalizedClusterOfTheLastReleaseUpgradesByAFullStop(t *testing.T) {
	_, sixth, u, counter := unfinalized(t)
	sixth.ok("down")
	u.ok("up", "--detach")
	u.json("cluster").is("semantics", model.Semantics)
	u.json("send", counter, "2", "--reply").is("reply", 7)
	u.json("replay").replayed()
	u.archiveReplaysPast(u.json("cluster").number("epoch"))
}

func TestAnUnfinalizedClusterOfTheLastReleaseRollsOnlyOnceItIsFinalized(t *testing.T) {
	fifth, sixth, u, counter := unfinalized(t)
	const refusal = "is not known to be finalized"
	u.fails(refusal, "up", "--detach")
	u.fails(refusal, "cluster", "restart")
	u.fails(refusal, "cluster", "finalize")

	// A node that is started all the same takes no part, and so cannot make the switch.
	u.revive("journal-1")
	u.eventually("the cluster says why journal-1 takes no part", func() bool { return strings.Contains(sixth.ok("cluster", "--all"), refusal) })
	sixth.json("send", counter, "1", "--reply").is("reply", 6)
	sixth.json("cluster").is("semantics", fifthRelease.semantics)
	sixth.killOnto("journal-1")
	sixth.change("finalize")

	fifth.revive("agent-1")
	u.eventually("agent-1 has gone back", func() bool { return u.semanticsOf("agent-1") == float64(fifthRelease.semantics) })
	u.fails("between its windows: agent-1", "cluster", "restart")
	u.change("restart", "agent-1")

	// An empty node knows only the founding's rules, until it has heard the others.
	cluster := u.cluster()
	for _, name := range []string{"journal-1", "worker-1"} {
		u.must(cluster.StopNode(config.ID(name)))
		u.must(os.RemoveAll(cluster.DataDir(config.ID(name))))
		u.killOnto(name)
	}
	u.change("restart")
	u.json("cluster").is("semantics", sixthRelease.semantics)
	u.change("finalize")
	u.json("send", counter, "2", "--reply").is("reply", 8)
	u.json("replay").replayed()
}
