package replica

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/leads"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const (
	ms           = time.Millisecond
	reserveBytes = 32 << 10
)

// cluster runs lanes on simulated nodes, and judges every entry that any replica applies.
type cluster struct {
	t        testing.TB
	sim      *simnet.Sim
	founders []model.NodeID
	lanes    []*truth
	hosts    map[model.NodeID][]*host
	logs     map[model.NodeID]*wal.Log

	// Settings, read at each start or tick.
	config     func(*Config)
	started    func(*Group)
	wanted     []model.NodeID
	noSwaps    bool
	witnesses  []model.NodeID
	drained    []model.NodeID
	placeOf    func(model.NodeID) (zone string, machine uint64)
	pace       time.Duration // between a leader's proposals; 0 for none
	entryBytes int
	cores      map[model.NodeID]int

	violations []string
	proposed   uint64
}

// truth is a lane as first applied.
type truth struct {
	chain    []uint64 // a hash of the entries through each index
	entries  [][]byte
	leaders  map[uint64]model.NodeID // by term
	progress time.Duration           // when a leader last applied one of its own proposals
	stall    time.Duration           // the longest time without that
	slowest  time.Duration           // the longest that a proposal took
}

// host is a lane's actor and machine.
type host struct {
	*Group
	c            *cluster
	env          actor.Env
	truth        *truth
	index        uint64
	chain        uint64
	proposed     map[uint64]proposed // by index
	everProposed map[uint64]string
	reads        map[uint64]uint64 // token to the least index that may answer it
	answered     int
	restores     int
	term         uint64 // in which it was last seen Leading
	resigned     bool
}

type proposed struct {
	term uint64
	at   time.Duration
	data string
}

type (
	tick struct{}
	task func(*host)
)

func node(number int) model.NodeID { return model.NodeOf(model.Journal, number) }

func newCluster(t testing.TB, seed uint64, replicas, lanes int, settings ...func(*cluster)) *cluster {
	c := &cluster{
		t: t, sim: simnet.New(seed), hosts: map[model.NodeID][]*host{}, logs: map[model.NodeID]*wal.Log{},
		pace: 10 * ms, entryBytes: 40, config: func(*Config) {}, started: func(*Group) {},
		placeOf: func(model.NodeID) (string, uint64) { return "", 0 },
	}
	if os.Getenv("REPRISE_TEST_LOG") != "" {
		c.sim.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	for range lanes {
		c.lanes = append(c.lanes, &truth{chain: []uint64{0}, entries: [][]byte{nil}, leaders: map[uint64]model.NodeID{}})
	}
	for number := 1; number <= replicas; number++ {
		c.founders = append(c.founders, node(number))
	}
	for _, set := range settings {
		set(c)
	}
	for _, id := range c.founders {
		c.add(id)
	}
	return c
}

func (c *cluster) add(id model.NodeID) {
	c.sim.Add(id, func(n *simnet.Node) {
		log, err := wal.Open(n.Disk(), wal.Options{SegmentBytes: 8 << 10, CacheBytes: 16 << 10, ReserveBytes: reserveBytes})
		if err != nil {
			c.t.Fatal(err)
		}
		if c.witnesses != nil {
			c.spawnWitness(n, log)
		}
		holdings := &leads.Holdings{Cores: c.cores[id]}
		c.logs[id], c.hosts[id] = log, make([]*host, len(c.lanes))
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			wal.Start(env, log)
			for lane := range c.lanes {
				env.Spawn(actor.LanePort(model.LaneID(lane)), func(env actor.Env) actor.Actor { return c.newHost(env, log, lane, holdings) })
			}
			return simnet.Func(func(actor.Addr, any) {})
		})
	})
}

func (c *cluster) newHost(env actor.Env, log *wal.Log, lane int, holdings *leads.Holdings) *host {
	h := &host{c: c, env: env, truth: c.lanes[lane], proposed: map[uint64]proposed{}, everProposed: map[uint64]string{}, reads: map[uint64]uint64{}}
	config := Config{Lane: model.LaneID(lane), Log: log, Founders: c.founders, Holdings: holdings}
	c.config(&config)
	h.index, h.chain = config.Applied, h.truth.chain[config.Applied]
	h.Group = New(env, config, h)
	h.SetMembers(c.wanted)
	h.AllowSwaps(!c.noSwaps)
	h.SetWitnesses(c.witnesses, 0)
	h.SetDrained(c.drained, c.witnesses)
	h.UseCouriers(1)
	c.started(h.Group)
	c.hosts[env.Self().Node][lane] = h
	env.After(0, tick{})
	return h
}

func (h *host) Receive(from actor.Addr, msg any) {
	if h.Group.Receive(from, msg) {
		return
	}
	switch msg := msg.(type) {
	case task:
		msg(h)
	case tick:
		h.SetMembers(h.c.wanted)
		if h.c.pace == 0 {
			h.env.After(500*ms, tick{})
			return
		}
		if h.Leading() && h.Writable() && h.Pending() < 64 {
			h.propose()
		}
		h.env.After(h.c.pace, tick{})
	}
}

func (h *host) Flush() {
	h.Group.Flush()
	if !h.Leading() {
		h.resigned = true
		return
	}
	if h.term == h.Term() && h.resigned {
		h.violate("leads again in term %d", h.term)
	}
	h.term, h.resigned = h.Term(), false
	if other, ok := h.truth.leaders[h.term]; ok && other != h.self {
		h.violate("shares term %d with %s", h.term, other)
	}
	h.truth.leaders[h.term] = h.self
}

func (h *host) violate(format string, args ...any) {
	h.c.violations = append(h.c.violations, fmt.Sprintf("at %v, lane %d on %s ", h.c.sim.Now(), h.config.Lane, h.self)+fmt.Sprintf(format, args...))
}

func (h *host) propose() {
	h.c.proposed++
	data := binary.LittleEndian.AppendUint64(make([]byte, h.c.entryBytes), h.c.proposed)
	index, err := h.Propose(data)
	if err != nil {
		h.violate("could not propose while leading: %v", err)
	}
	h.proposed[index] = proposed{h.Term(), h.c.sim.Now(), string(data)}
	h.everProposed[index] = string(data)
	clear(data)
}

func (h *host) read() {
	h.c.proposed++
	h.reads[h.c.proposed] = uint64(len(h.truth.chain) - 1)
	h.ReadIndex(h.c.proposed)
}

func (h *host) compact() {
	h.Compact(h.index, binary.LittleEndian.AppendUint64(nil, h.chain))
}

var chainTable = crc64.MakeTable(crc64.ECMA)

func (h *host) Apply(index uint64, data []byte) {
	if index != h.index+1 {
		h.violate("applied %d after %d", index, h.index)
	}
	h.index, h.chain = index, crc64.Update(h.chain+1, chainTable, data)
	truth, now := h.truth, h.c.sim.Now()
	if index == uint64(len(truth.chain)) {
		truth.chain, truth.entries = append(truth.chain, h.chain), append(truth.entries, data)
	}
	h.compare()
	if own, ok := h.proposed[index]; ok && own.term == h.Term() {
		if own.data != string(data) {
			h.violate("applied at %d what it did not propose there", index)
		}
		truth.stall, truth.slowest = max(truth.stall, now-truth.progress), max(truth.slowest, now-own.at)
		truth.progress = now
	}
	delete(h.proposed, index)
}

func (h *host) compare() {
	if h.index >= uint64(len(h.truth.chain)) || h.truth.chain[h.index] != h.chain {
		h.violate("differs from the committed log at %d", h.index)
	}
}

func (h *host) Restore(index uint64, data []byte) {
	if index <= h.index {
		h.violate("restored %d after %d", index, h.index)
	}
	h.index, h.chain = index, binary.LittleEndian.Uint64(data)
	h.restores++
	h.compare()
}

func (h *host) Readable(token, index uint64) {
	if least, ok := h.reads[token]; !ok || index < least || index > h.index {
		h.violate("answered a read at %d, with %d committed before it and %d applied", index, least, h.index)
	}
	delete(h.reads, token)
	h.answered++
}

func (c *cluster) on(id model.NodeID, lane int, do task) {
	c.sim.Node(id).Post(actor.Addr{Node: id, Port: actor.LanePort(model.LaneID(lane))}, do)
}

// host returns a running replica, or nil.
func (c *cluster) host(id model.NodeID, lane int) *host {
	if n := c.sim.Node(id); !n.Up() || n.Paused() {
		return nil
	}
	return c.hosts[id][lane]
}

// leader returns the running replica that leads the highest term, or nil.
func (c *cluster) leader(lane int) (leader *host) {
	for _, n := range c.sim.Nodes() {
		if h := c.host(n.ID(), lane); h != nil && h.Leading() && (leader == nil || h.Term() > leader.Term()) {
			leader = h
		}
	}
	return leader
}

func (c *cluster) others(id model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(c.founders), func(other model.NodeID) bool { return other == id })
}

func (c *cluster) committed(lane int) uint64 { return uint64(len(c.lanes[lane].chain) - 1) }

func (c *cluster) check() {
	c.t.Helper()
	if len(c.violations) > 0 {
		c.t.Fatalf("%d violations; the first: %s", len(c.violations), c.violations[0])
	}
}

func (c *cluster) await(limit time.Duration, what string, done func() bool) {
	c.t.Helper()
	ok := c.sim.RunUntil(limit, done)
	c.check()
	if ok {
		return
	}
	for _, n := range c.sim.Nodes() {
		for lane := range c.lanes {
			if h := c.host(n.ID(), lane); h != nil {
				c.t.Logf("%s lane %d: %v of term %d, last %v, commit %d, applied %d, members %v, damage %d. %s",
					n.ID(), lane, h.role, h.Term(), h.last, h.commit, h.index, h.members, h.repair.index, h.Waiting())
			}
		}
		if n.Err() != nil {
			c.t.Logf("%s: %v", n.ID(), n.Err())
		}
	}
	c.t.Fatalf("after %v, still waiting for %s", limit, what)
}

// settle waits until those nodes are current and have applied new entries in every lane.
func (c *cluster) settle(limit time.Duration, nodes ...model.NodeID) {
	c.t.Helper()
	var goals []uint64
	for lane := range c.lanes {
		goals = append(goals, c.committed(lane)+5)
	}
	c.await(limit, fmt.Sprint("progress on ", nodes), func() bool {
		for lane, goal := range goals {
			for _, id := range nodes {
				if h := c.host(id, lane); h == nil || !h.Current() || h.index < goal || c.leader(lane) == nil {
					return false
				}
			}
		}
		return true
	})
}

// warm returns a cluster that has been committing for a while, with its measurements cleared.
func warm(t testing.TB, seed uint64, replicas int, settings ...func(*cluster)) *cluster {
	t.Helper()
	c := newCluster(t, seed, replicas, 1, settings...)
	c.settle(5*time.Second, c.founders...)
	c.sim.Run(time.Second + time.Duration(c.sim.Rand().Int64N(int64(quietBeat))))
	c.lanes[0].stall, c.lanes[0].slowest = 0, 0
	return c
}

func eachSeed(t *testing.T, seeds uint64, test func(t *testing.T, seed uint64)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(t, seed) })
	}
}
