// Package nodefault makes the nodes of a local cluster fail, from outside them.
package nodefault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Injector fails the nodes of one cluster.
type Injector struct {
	cluster *local.Cluster
	network *network
	// planned, if set, says which faults may come.
	planned func(kind string, id model.NodeID) bool
	// distant says that every link has been given a delay.
	distant bool

	mu sync.Mutex
	// broken is the first failure to start a proxy.
	broken error
}

// Attach prepares a cluster that has not started: its nodes will dial through
// proxies, and watch files that slow their disks and skew their clocks. Close the injector after the cluster.
func Attach(cluster *local.Cluster) *Injector {
	in := &Injector{cluster: cluster, network: newNetwork()}
	cluster.Dial = in.Route
	cluster.Flags = func(id model.NodeID) []string {
		var flags []string
		if in.may(workload.SlowDisk, id) {
			flags = append(flags, "--slow-disk-while", in.slowDiskFile(id))
		}
		if in.planned == nil {
			flags = append(flags, "--skew-clock-by", in.skewFile(id))
		}
		return flags
	}
	return in
}

// Only limits the faults to those that pass a test, before the cluster starts. A proxy doubles
// what each frame costs, so links that no fault will touch then go without, and cannot be Cut.
func (in *Injector) Only(planned func(kind string, id model.NodeID) bool) { in.planned = planned }

func (in *Injector) may(kind string, id model.NodeID) bool {
	return in.planned == nil || in.planned(kind, id)
}

func (in *Injector) proxied(id model.NodeID) bool {
	return in.distant || in.may(workload.Slow, id) || in.may(workload.Isolate, id)
}

// Delay adds a round trip to every link, and sets what a slow node adds to that. Call it before the cluster starts.
func (in *Injector) Delay(roundTrip, slowBy time.Duration) {
	in.distant = roundTrip > 0
	in.network.setDelays(roundTrip, slowBy)
}

// EndDelays takes both away again.
func (in *Injector) EndDelays() { in.network.setDelays(0, 0) }

// Close stops the proxies.
func (in *Injector) Close() { in.network.close() }

// Route returns the address that from should dial to reach to, which listens at address.
func (in *Injector) Route(from, to model.NodeID, address string) string {
	if !in.proxied(from) && !in.proxied(to) {
		return address
	}
	proxy, err := in.network.route(from, to, address)
	if err != nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.broken = fmt.Errorf("%s reaches %s without a proxy: %w", from, to, err)
		return address
	}
	return proxy
}

func (in *Injector) slowDiskFile(id model.NodeID) string {
	return in.cluster.Resolve(id.String() + ".slow-disk")
}

// Cut breaks the link between two nodes, which both still reach all others, until mend is called.
func (in *Injector) Cut(a, b model.NodeID) (mend func()) {
	return in.network.sever(func(from, to model.NodeID) bool { return from == a && to == b })
}

// Stall holds up what a node sends, what it is sent, or both, until mend is called.
func (in *Injector) Stall(id model.NodeID, sends, hears bool) (mend func()) {
	return in.network.holdUp(func(from, to model.NodeID) bool { return sends && from == id || hears && to == id })
}

// CutFrom breaks a node's links to all nodes of one role, until mend is called.
func (in *Injector) CutFrom(id model.NodeID, role model.Role) (mend func()) {
	return in.network.sever(func(from, to model.NodeID) bool { return from == id && to != Outside && to.Role() == role })
}

func (in *Injector) skewFile(id model.NodeID) string {
	return in.cluster.Resolve(id.String() + ".skew")
}

// Skew makes a node's clock that far ahead, within a few tenths of a second. No real clock changes.
func (in *Injector) Skew(id model.NodeID, ahead time.Duration) error {
	return disk.WritePath(in.skewFile(id), []byte(ahead.String()), 0o600)
}

// Inject keeps some nodes failed together in one way until the context ends, and then restores them.
func (in *Injector) Inject(ctx context.Context, kind string, ids ...model.NodeID) error {
	in.mu.Lock()
	err := in.broken
	in.mu.Unlock()
	if err != nil {
		return err
	}
	for _, id := range ids {
		if !in.may(kind, id) {
			return fmt.Errorf("%s was not prepared for the fault %q", id, kind)
		}
	}
	switch kind {
	case workload.Isolate:
		defer in.network.isolate(ids...)()
	case workload.Slow:
		defer in.network.slowDown(ids...)()
	default:
		var each errgroup.Group
		for _, id := range ids {
			each.Go(func() error { return in.failMachine(ctx, kind, id) })
		}
		return each.Wait()
	}
	<-ctx.Done()
	return nil
}

func (in *Injector) failMachine(ctx context.Context, kind string, id model.NodeID) (err error) {
	var restore func() error
	switch kind {
	case workload.Kill:
		err, restore = in.cluster.Kill(id), func() error { return in.cluster.StartNode(id) }
	case workload.Pause:
		err, restore = in.cluster.Signal(id, syscall.SIGSTOP), func() error { return in.cluster.Signal(id, syscall.SIGCONT) }
	case workload.SlowDisk:
		err, restore = os.WriteFile(in.slowDiskFile(id), nil, 0o600), func() error { return os.Remove(in.slowDiskFile(id)) }
	default:
		return fmt.Errorf("%q is no kind of node fault", kind)
	}
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, restore())
}
