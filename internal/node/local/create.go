package local

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// Shape sizes a new cluster. A zero field takes its default.
type Shape struct {
	Journals, Replicas, Lanes, Workers int
	// Providers names the providers of simulated devices. Each gets two quantum devices and an analog one.
	Providers              []string
	Epoch, CheckpointEvery time.Duration
	Archive                string
	// Apart says that the nodes stand for separate machines, as when delays are put between them.
	Apart bool
}

// DefaultProviders are those that `reprise up` starts.
var DefaultProviders = []string{"alpha", "beta"}

// Config returns the configuration of a cluster of that shape with those journal nodes.
func (s Shape) Config(journals []config.Journal) *config.Cluster {
	lanes := config.DefaultLanes(journals, runtime.GOMAXPROCS(0))
	if s.Apart {
		lanes = config.LanesOnMachines(len(journals))
	}
	c := &config.Cluster{
		Journals: journals, Lanes: cmp.Or(s.Lanes, lanes), Replicas: cmp.Or(s.Replicas, min(3, len(journals))), Workers: cmp.Or(s.Workers, 3),
		Epoch: config.Duration(s.Epoch), CheckpointEvery: config.Duration(s.CheckpointEvery), Archive: s.Archive,
	}
	for i := range s.Providers {
		c.Agents = append(c.Agents, config.Agent{Name: model.NodeOf(model.Agent, i+1).String(), Quantum: 2, Analog: 1})
	}
	return c
}

// Create founds a cluster in dir, on free loopback ports. It starts nothing.
func Create(dir string, shape Shape) (*Cluster, error) {
	count := cmp.Or(shape.Journals, max(3, shape.Replicas))
	addresses, err := FreeAddresses(2 * count)
	if err != nil {
		return nil, err
	}
	journals := make([]config.Journal, count)
	for i := range journals {
		journals[i] = config.Journal{Name: model.NodeOf(model.Journal, i+1).String(), Mesh: addresses[2*i], API: addresses[2*i+1]}
	}
	if err := config.Found(dir, shape.Config(journals), shape.Providers); err != nil {
		return nil, err
	}
	return Open(dir)
}

// claims keeps the sockets of claim open until the process ends.
var claims sync.Map

// claim reports whether a TCP address is free. It holds the same UDP address, so that
// another cluster being founded on this machine passes it over before a node listens there.
func claim(address string) bool {
	held, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		held.Close()
		return false
	}
	claims.Store(address, held)
	return listener.Close() == nil
}

// FreeAddresses returns loopback addresses that nothing listens on. They lie
// below the ports that outgoing connections take, so they are still free after a restart.
func FreeAddresses(n int) ([]string, error) {
	const firstPort, ports, tries = 16384, 16000, 1000
	var addresses []string
	for range n + tries {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(ports))
		if claim(address) {
			addresses = append(addresses, address)
		}
		if len(addresses) >= n {
			return addresses, nil
		}
	}
	return nil, errors.New("cannot find free ports on 127.0.0.1")
}
