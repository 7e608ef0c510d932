package keeper

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	fetchTimeout = time.Second
	// skipSilentFor is how long a store that did not answer is left alone.
	skipSilentFor = 3 * time.Second
)

var errNoCopy = errors.New("no copy of the shard can be reached from this node")

// Mesh reaches the cluster's actors from outside any.
type Mesh interface {
	Post(to actor.Addr, msg any)
	Call(ctx context.Context, to actor.Addr, request any) (reply any, err error)
}

// caches reads the telemetry stores of a shard's copies.
type caches struct {
	mesh     Mesh
	searches atomic.Uint64
	mu       sync.Mutex
	silent   map[actor.Addr]time.Time
}

// fetch returns the sound blocks that any of the copies holds for the first few digests.
func (c *caches) fetch(ctx context.Context, copies []actor.Addr, digests []model.CellDigest, maxBytes uint32, probe record.Probe) ([][]byte, error) {
	if probe.Field != 0 && len(copies) > 1 {
		// The stores do the work of a search, so they share it.
		turn := int(c.searches.Add(1) % uint64(len(copies)))
		copies = slices.Concat(copies[turn:], copies[:turn])
	}
	var found [][]byte
	for _, store := range copies {
		if found == nil {
			found = c.ask(ctx, store, digests, maxBytes, probe)
			continue
		}
		var (
			gaps    []int
			missing []model.CellDigest
		)
		for i, block := range found {
			if block == nil {
				gaps, missing = append(gaps, i), append(missing, digests[i])
			}
		}
		if len(gaps) == 0 {
			break
		}
		more := c.ask(ctx, store, missing, maxBytes, probe)
		for i, block := range more {
			found[gaps[i]] = block
		}
		// The gaps that this store did not get to may well be in it.
		if len(more) > 0 && len(more) < len(gaps) {
			found = found[:gaps[len(more)]]
		}
	}
	if found == nil {
		return nil, errNoCopy
	}
	return found, nil
}

// ask returns one store's answer with nil for each wrong block, or nil if it gave none.
func (c *caches) ask(ctx context.Context, store actor.Addr, digests []model.CellDigest, maxBytes uint32, probe record.Probe) [][]byte {
	c.mu.Lock()
	skip := time.Since(c.silent[store]) < skipSilentFor
	c.mu.Unlock()
	if skip {
		return nil
	}
	call, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	reply, err := c.mesh.Call(call, store, &meshpb.FetchBlocks{
		Digests: model.AppendDigests(nil, digests...), MaxBytes: maxBytes, ProbeField: uint32(probe.Field), ProbeValue: probe.Value,
	})
	answer, _ := reply.(*meshpb.Blocks)
	if err != nil || len(answer.GetBlocks()) == 0 || len(answer.Blocks) > len(digests) {
		if ctx.Err() == nil {
			c.mu.Lock()
			c.silent[store] = time.Now()
			c.mu.Unlock()
		}
		return nil
	}
	blocks := slices.Clone(answer.Blocks)
	for i, block := range blocks {
		if !probe.Accepts(block, digests[i]) {
			blocks[i] = nil
		}
	}
	return blocks
}
