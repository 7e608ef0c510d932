package e2e

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestARunningClusterIsGivenZonesAndOutlivesOne(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	u := newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok("up", "--detach", "--journals", "4", "--workers", "4", "--lanes", "1", "--runners", "0")
	l := u.startLoad()
	says := func(text string) { u.eventually(text, func() bool { return strings.Contains(u.ok("cluster"), text) }) }

	u.fails("is not a node of this cluster", "cluster", "zone", "a", "worker-9")
	rack := []string{"journal-1", "journal-2", "worker-1", "worker-2"}
	u.change(append([]string{"zone", "a"}, rack...)...)
	u.change("zone", "b", "journal-3", "worker-3")
	u.change("zone", "c", "journal-4", "worker-4")
	u.change("balance")
	says("the loss of any one zone")
	u.change("prefer-zone", "a")
	u.json("cluster").is("nodes.0.zone", "a", "nodes.7.zone", "c")
	_, metrics := get(u.metricsAddresses()[u.json("cluster").text("lanes.0.leader")] + "/metrics")
	u.contains(metrics, `reprise_survives_loss{of="zone"}`, `reprise_zone_nodes{kind="worker",state="ready",zone="a"}`)

	for _, node := range rack {
		u.must(u.cluster().Kill(config.ID(node)))
	}
	says("zone a is down or cut off (journal-1, 2; worker-1, 2)")
	epoch := u.json("cluster").number("epoch")
	u.eventually("epochs are verified", func() bool { return u.json("cluster").number("verified_epoch") > epoch })
	l.verify()

	file := ".reprise/" + config.FileName
	founded := u.read(file)
	u.write(file, founded+"\n[zones]\na = ['worker-1']\n")
	u.fails("use `reprise cluster zone`", "node", "journal-1", "--cluster", file)
	u.write(file, founded)
	u.ok("up", "--detach")
	says("the loss of any one zone")
}
