package local

import (
	"cmp"
	"runtime"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/platform/ports"
)

// Shape sizes a new cluster. A zero field takes its default.
type Shape struct {
	Journals, Replicas, Lanes, Workers int
	// Runners and Zones have no default.
	Runners int
	Zones   uint16
	// Providers names the providers of simulated devices. Each gets two quantum devices and an analog one.
	Providers              []string
	Epoch, CheckpointEvery time.Duration
	Archive, PackageIndex  string
	// Agent, if set, returns a provider's agent in place of the usual one. It is called in the order of Providers.
	Agent func(provider string, usual config.Agent) config.Agent
	// Apart says that the nodes stand for separate machines, as when delays are put between them.
	Apart bool
	// MayGrow lets the cluster add lanes although Lanes is given.
	MayGrow bool
}

// DefaultProviders are those that `reprise up` starts.
var DefaultProviders = []string{"alpha", "beta"}

// Config returns the configuration of a cluster of that shape with those journal nodes.
func (s Shape) Config(journals []config.Journal) *config.Cluster {
	lanes := config.DefaultLanes(journals, s.Workers, runtime.GOMAXPROCS(0))
	if s.Apart {
		lanes = config.LanesOnMachines(len(journals), s.Workers)
	}
	c := &config.Cluster{
		Journals: journals, Lanes: cmp.Or(s.Lanes, lanes), Replicas: cmp.Or(s.Replicas, min(3, len(journals))), Workers: cmp.Or(s.Workers, 3),
		FirstRunners: s.Runners, PackageIndex: s.PackageIndex, FixedLanes: s.Lanes != 0 && !s.MayGrow && len(journals) > 0 && !journals[0].OnLoopback(),
		Epoch: config.Duration{Duration: s.Epoch}, CheckpointEvery: config.Duration{Duration: s.CheckpointEvery}, Archive: s.Archive,
	}
	for i, provider := range s.Providers {
		agent := config.Agent{Name: model.NodeOf(model.Agent, i+1).String(), Quantum: 2, Analog: 1}
		if s.Agent != nil {
			agent = s.Agent(provider, agent)
		}
		c.Agents = append(c.Agents, agent)
	}
	c.DealZones(int(s.Zones))
	return c
}

// Create makes a cluster's folder, with free loopback ports. The first Start founds it, unless a restore has filled it by then.
func Create(dir string, shape Shape) (*Cluster, error) {
	count := cmp.Or(shape.Journals, max(3, shape.Replicas))
	addresses, err := ports.Free(2 * count)
	if err != nil {
		return nil, err
	}
	journals := make([]config.Journal, count)
	for i := range journals {
		journals[i] = config.Journal{Name: model.NodeOf(model.Journal, i+1).String(), Mesh: addresses[2*i], API: addresses[2*i+1]}
	}
	right := founding.NewRight()
	right.Local = true
	if err := config.Create(dir, shape.Config(journals), shape.Providers, right); err != nil {
		return nil, err
	}
	return Open(dir)
}
