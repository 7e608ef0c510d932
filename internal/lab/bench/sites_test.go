package bench

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestProvidersOnOtherSites(t *testing.T) {
	tier.RealClock(t)
	// With this many journal nodes, some gateways hear of jobs from other gateways.
	c := nodetest.New(t, local.Shape{Journals: 7, Lanes: 1})
	c.Start(c.Nodes()...)
	w, err := workload.Load("../../../workloads/small.json", 1)
	if err != nil {
		t.Fatal(err)
	}
	w.SetDuration(3)
	free, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	options := Options{
		Workload: w, Binary: os.Args[0], Cluster: filepath.Dir(c.Path()), Sites: 4, Listen: free.Addr().String(),
		OutsideFaults: true, Progress: t.Output(),
	}
	free.Close()
	var sites errgroup.Group
	for range options.Sites {
		sites.Go(func() error { return ServeSite(t.Context(), options.Cluster, options.Listen, t.Output()) })
	}
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	if err := sites.Wait(); err != nil {
		t.Error(err)
	}
	if report.Covered.ReplayWorkers != options.Sites {
		t.Errorf("%d workers replayed the run, not the sites", report.Covered.ReplayWorkers)
	}
	if m := report.Machines; runtime.GOOS == "linux" && (len(m) != 1 || !slices.Contains(m[0].Nodes, "site-4") || !slices.Contains(m[0].Nodes, "worker-1")) {
		t.Errorf("the machines are reported as %+v", m)
	}
	// The first check balances the sites' totals against the jobs', and the fourth their failures against the grid's.
	if report.ChecksFailed > 0 || report.MissingReplies > 0 || report.Covered.Faults == 0 || report.Classes[0].Route.Samples == 0 {
		t.Error("the run failed", report.WriteText(t.Output()))
	}
}

func TestANodeCannotPoseAsASite(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	credentials := func(id pki.Identity) *pki.Credentials {
		issued, err := authority.Credentials(id)
		if err != nil {
			t.Fatal(err)
		}
		return issued
	}
	for id, want := range map[pki.Identity]bool{siteIdentity: true, {Node: model.NodeOf(model.Worker, 1)}: false} {
		near, far := net.Pipe()
		client := tls.Client(far, credentials(id).MeshClient(siteIdentity.Node))
		go func() { _ = client.HandshakeContext(t.Context()) }()
		if got := isSite(t.Context(), tls.Server(near, credentials(siteIdentity).MeshServer())); got != want {
			t.Errorf("%s is taken for a site: %v", id.Node, got)
		}
		near.Close()
	}
}
