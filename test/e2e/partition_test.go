package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/lab/nodefault"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/test/tier"
)

// startApart starts a cluster whose links can be cut.
func startApart(t *testing.T, shape local.Shape) (user, *local.Cluster, *nodefault.Injector) {
	tier.RealClock(t)
	u := newUser(t)
	c, err := local.Create(u.dir, shape)
	if err != nil {
		t.Fatal(err)
	}
	network := nodefault.Attach(c)
	t.Cleanup(network.Close)
	t.Cleanup(func() { _ = c.Stop() })
	c.Binary = reprise
	if err := c.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	return u.with(client.ConfigEnv, c.Resolve("client.json")), c, network
}

func TestTheStatusInAPartitionIsTheMajoritys(t *testing.T) {
	u, c, network := startApart(t, local.Shape{Journals: 3, Workers: 3, Lanes: 1})
	alone := model.NodeOf(model.Journal, 1)
	go func() { _ = network.Inject(t.Context(), workload.Isolate, alone) }() // If it fails, nobody is cut off below.
	u.ok("submit", u.write("one.star", "def main(args): return 1"), "--wait")
	for range 6 {
		if shown := u.ok("cluster"); strings.Contains(shown, "lane 0 has no leader") || strings.Contains(shown, "journal-2 is down") {
			t.Fatalf("it shows the view of the node that is cut off:\n%s", shown)
		}
	}

	api, err := c.Client()
	if err != nil {
		t.Fatal(err)
	}
	defer api.Close()
	config := api.Config()
	config.Endpoints = config.Endpoints[:1]
	behind, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer behind.Close()
	status, err := client.Call(t.Context(), behind, client.API.GetCluster, &reprisev1.GetClusterRequest{WithNodes: true})
	problems := strings.Join(status.GetProblems(), "\n")
	if u.contains(problems, "journal-2 does not answer journal-1"); !status.GetCutOff() || strings.Contains(problems, "cluster remove") {
		t.Errorf("the node that is cut off says %v (%v)", status, err)
	}
}

func TestAJobInADeadLaneIsNotCalledRunning(t *testing.T) {
	u, c, _ := startApart(t, local.Shape{Journals: 3, Replicas: 1, Workers: 3, Lanes: 2})
	waiter := u.write("waiter.star", "def main(args): recv()")
	var earlier []string
	for range 2 {
		earlier = append(earlier, u.json("submit", waiter).text("job"))
	}
	u.ok("cluster", "wait")
	dead, err := model.ParseNode(u.json("cluster").text("lanes.2.leader"))
	if err == nil {
		err = c.Kill(dead)
	}
	if err != nil {
		t.Fatal(err)
	}
	wide := u.json("submit", waiter, "--parts", "2").text("job")
	u.eventually("the job to read starting", func() bool { return u.json("status", wide).text("state") == "starting" })
	time.Sleep(time.Second) // for every gateway to have asked
	u.contains(u.ok("status", wide), "lane 2")
	u.contains(u.ok("jobs"), "starting")
	for _, job := range earlier {
		u.json("status", job).is("state", "running")
	}
	for range 4 {
		u.json("submit", u.write("one.star", "def main(args): return 1"), "--wait").is("state", "succeeded")
	}
	if err := c.StartNode(dead); err != nil {
		t.Fatal(err)
	}
	u.eventually("the job to run", func() bool { return u.json("status", wide).text("state") == "running" })
}
