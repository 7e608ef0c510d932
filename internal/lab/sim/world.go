package sim

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/exec/gridhost"
	"github.com/reprise-grid/reprise/internal/exec/worker"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	providers = 2
	// One seed in pairEvery has only two workers.
	pairEvery = 29
	// watchEvery is how often the replicas' committed entries are compared.
	watchEvery = 25 * time.Millisecond
	// reserveBytes is the free space at which a simulated log refuses inputs.
	reserveBytes = 256 << 10
)

// clientNode stands in for the gateways. It replicates nothing and never fails.
var clientNode = model.NodeOf(model.Journal, 99)

// world is one run.
type world struct {
	seed uint64
	net  *simnet.Sim
	rand *rand.Rand
	log  *slog.Logger

	topology *journalpb.Topology
	replicas int
	journals []*journalMachine
	workers  []*simnet.Node
	agents   []*simnet.Node
	// rivals are the machines of the first agent, if it has several. rivalled has it so whatever the seed, and unrivalled not.
	rivals               *rivals
	rivalled, unrivalled bool
	// equip, if set, puts other equipment behind each of their drivers, which stopsWithin so long.
	equip       func(*driver) agent.Driver
	stopsWithin time.Duration
	// managers has each worker's latest.
	managers map[model.NodeID]*worker.Manager
	// forgetful are the minority of journal nodes whose disks may lose confirmed writes.
	forgetful []*journalMachine

	client *client
	// flood is nil in a run that has none. unflooded has it so whatever the seed.
	flood     *flood
	unflooded bool
	// operator is nil in a run whose topology stays the same.
	operator *operator
	growth   *growth
	repair   *repair
	devices  deviceLog
	clocks   clocks
	journal  *journal
	// gone is the journal node that is lost for good, if any.
	gone model.NodeID
	// dark are the nodes of a rack that is down. unzoned stands for a bug that ignores the zones of some roles.
	dark    []model.NodeID
	unzoned []model.Role
	// rules are those with which the cluster is founded.
	rules rules.Set
	// tune, if set, changes the settings that the seed has drawn.
	tune func(*lane.Settings)
	// crew, if set, is the number of workers.
	crew int
	// segmentBytes, if set, is for a long run. Each of a log's segments lists the others, so tiny ones fill the disk.
	segmentBytes int
	// spared begins the names of the faults that are not drawn.
	spared string
	// crampedUntil is when the disks of workers that have more than they can hold have room again.
	crampedUntil time.Duration
	// faultsEnd is when the last fault runs out.
	faultsEnd time.Duration
	healed    bool
	// calm leaves out the seed's faults, and linger lets the run go on for longer after them.
	calm   bool
	linger time.Duration
	// tamper, if set, sees each message between nodes, may change it, and drops it by returning false.
	tamper []func(from, to actor.Addr, msg any) bool
	// corrupted are the nodes in whose memory a bit has flipped, and outputs are those that have passed a gate.
	corrupted map[model.NodeID]bool
	// badJournal is the one journal node whose memory may be bad, once it is drawn.
	badJournal model.NodeID
	outputs    []*meshpb.Output
	// heard is of each provider's latest driver, and everHeard of all drivers.
	heard     [providers]*heardReplies
	everHeard []*heardReplies
	// distant machines are far enough apart for shortcuts.
	distant bool
	// unbudgeted stands for a bug that leaves crossings out of the workers' accounts.
	unbudgeted bool
	// misread, if set, stands for a bug between the journal and its readers.
	misread func(*past)
	// misfile, if set, stands for damage that the catalog does not notice.
	misfile func(disk.FS, *past)

	result Result
}

// journalMachine is a journal node across its restarts.
type journalMachine struct {
	*simnet.Node
	running *server.Node
	// compared is the index, by lane, through which this life's entries have been checked.
	compared map[model.LaneID]uint64
}

func newWorld(seed uint64, log *slog.Logger) *world {
	w := &world{seed: seed, net: simnet.New(seed), log: slog.New(slog.DiscardHandler), rules: foundingRules(seed), distant: drawsDistant(seed)}
	if log != nil {
		w.log, w.net.Log = log, log
	}
	w.rand, w.corrupted = w.net.Rand(), map[model.NodeID]bool{}
	w.net.Observe = func(from, to actor.Addr, msg any) {
		w.noteRefusal(from, to, msg)
		w.notePassed(msg)
		w.flood.noteReceived(from, to, msg)
	}
	w.net.Filter = func(from, to actor.Addr, msg any) bool {
		if w.journal.checkConsensus(from, to, msg); !w.passes(from, to, msg) {
			return false
		}
		w.journal.checkSavedLogs(from, msg)
		w.journal.noteOffer(to, msg)
		w.noteOutputs(msg)
		w.flood.noteSent(from, to, msg)
		w.noteHandover(from, to, msg)
		return true
	}
	return w
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)))
}

func (w *world) start() {
	w.replicas = pick(w.rand, 3, 3, 5)
	nodes := make([]*journalpb.JournalNode, w.replicas+pick(w.rand, 0, 0, 1))
	if w.reshapes() {
		nodes = make([]*journalpb.JournalNode, w.replicas+pick(w.rand, 1, 3))
	} else if w.repairs() {
		w.replicas, w.repair = pick(w.rand, 3, 4, 5, 6), newRepair(w)
		nodes = make([]*journalpb.JournalNode, w.replicas+mostLosses)
	} else if w.zoned() {
		nodes, w.crew = make([]*journalpb.JournalNode, racks*perRack), racks*perRack
	}
	for i := range nodes {
		id := model.NodeOf(model.Journal, i+1)
		nodes[i] = &journalpb.JournalNode{Id: uint32(id), MeshAddress: fmt.Sprint(id, ":", i)}
	}
	lanes := w.setApart(pick(w.rand, 1, 2, 2, 3))
	if w.skewed() {
		lanes = skewedLanes
	}
	if w.topology = lane.FirstTopology(nodes, lanes, w.replicas, w.rules, w.zonesOf(nodes)...); w.grows() {
		w.growth = newGrowth(w, nodes, lanes)
		w.topology = lane.FirstTopology(nodes[:w.growth.founders], lanes, w.growth.founders, w.rules)
	}
	w.journal = newJournal(w)
	settings := lane.Settings{
		Epoch:            pick[time.Duration](w.rand, 10, 20, 40, 40) * time.Millisecond,
		CheckpointEvery:  w.between(300*time.Millisecond, 3*time.Second),
		Cores:            4,
		CourierBytesPerS: min(int(w.seed%4), 1), // no simulated load reaches the default
		HeavyBytesPerS:   int(w.seed / 64 % 2),
	}
	if w.skew(&settings); w.tune != nil {
		w.tune(&settings)
	}
	log := wal.Options{SegmentBytes: pick(w.rand, 16<<10, 128<<10), CacheBytes: pick(w.rand, 16<<10, 4<<20), ReserveBytes: reserveBytes}
	log.SegmentBytes = cmp.Or(w.segmentBytes, log.SegmentBytes)
	for _, node := range nodes {
		w.addJournal(server.Config{ID: model.NodeID(node.Id), Topology: w.topology, Lanes: settings, Log: log})
	}
	for _, i := range w.rand.Perm(len(nodes))[:len(w.topology.Lanes[0].Replicas)/2] {
		w.forgetful = append(w.forgetful, w.journals[i])
	}
	w.managers = map[model.NodeID]*worker.Manager{}
	for i := range w.drawCrew() {
		w.workers = append(w.workers, w.net.Add(model.NodeOf(model.Worker, i+1), func(n *simnet.Node) {
			n.Spawn(actor.PortWitness, func(env actor.Env) actor.Actor { return witness.New(env, n.Disk(), w.latestTopology) })
			n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
				w.managers[n.ID()] = worker.New(env, worker.Config{Topology: w.topology, Zone: w.zoneOf(n.ID()), Disk: spillCounter{n.Disk(), w}, MemoryBytes: w.workerMemory()})
				return w.managers[n.ID()]
			})
		}))
	}
	for i := range providers {
		w.agents = append(w.agents, w.net.Add(model.NodeOf(model.Agent, i+1), func(n *simnet.Node) {
			if i == 0 && w.hasRivals() {
				n.Spawn(actor.PortMain, w.startRivals)
			} else {
				n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return w.newAgent(env, i) })
			}
		}))
	}
	w.client = &client{world: w}
	w.net.Add(clientNode, func(n *simnet.Node) {
		if n.Spawn(actor.PortGateway, w.client.start); w.reshapes() || w.grows() || w.repairs() {
			w.operator = newOperator(w)
			n.Spawn(actor.PortMonitor, w.operator.start)
		}
		if w.floods() {
			w.flood = newFlood(w)
			w.flood.spawnGateways(n)
		}
		if upgrades(w.seed) {
			n.Spawn(actor.PortUsage, w.startFinalizer)
		}
	})
	w.overloadWorkers()
	w.watch()
}

// drawCrew returns the number of workers. Some runs have only two, unless they would lose one for good.
func (w *world) drawCrew() int {
	drawn := pick(w.rand, 3, 3, 4, 7)
	if w.seed%pairEvery == pairEvery-1 && !w.hampersAWorker() && !w.cutsOneSide() && !w.reshapes() {
		drawn = 2
	}
	return cmp.Or(w.crew, drawn)
}

func (w *world) addJournal(cfg server.Config) {
	m := &journalMachine{}
	w.journals = append(w.journals, m)
	m.Node = w.net.Add(cfg.ID, func(n *simnet.Node) {
		if cfg.Disk = n.Disk(); m.running != nil {
			w.clocks.restarted = append(w.clocks.restarted, cfg.ID)
		}
		if cfg.Configured, cfg.Lanes.Earlier = w.growth.configuredNodes(), 0; w.rules.Version() < rules.Oldest().Version() {
			cfg.Lanes.Earlier = w.rules.Version()
		}
		cfg.HostGrid = new(gridhost.Spawner).Spawn
		running, err := server.Open(cfg)
		if err != nil {
			w.violated(Progress, "%s cannot start: %v", cfg.ID, err)
			return
		}
		m.running, m.compared = running, map[model.LaneID]uint64{}
		n.Spawn(actor.PortMain, running.Start)
	})
}

// watch keeps checking that no node has failed and that replicas commit the same entries.
func (w *world) watch() {
	for _, n := range w.net.Nodes() {
		rivalled := w.devices.incarnations[slices.Index(w.agents, n)] > 1
		if err := n.Err(); err != nil && (!rivalled || !errors.Is(err, agent.ErrSuperseded)) {
			w.violated(Progress, "%s stopped: %v", n.ID(), err)
		} else if err != nil {
			// A second process, or a delayed message of its earlier life, fenced it off. Its supervisor would start it again.
			n.Start()
		}
	}
	for _, m := range w.journals {
		w.journal.compare(m)
	}
	w.checkMemory()
	w.net.After(watchEvery, w.watch)
}
