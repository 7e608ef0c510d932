package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Keeper is what every replica of the control lane knows of the time, so that any can take over at once.
type Keeper struct {
	env actor.Env
	log *logbook.Log
	// id is as in the node's samples.
	id uint64

	clocks     wallClocks
	roundTrips roundTrips
	logical    logicalClock
	sleep      sleep
	// ownOffset is its wall clock less its uptime, when it last looked.
	ownOffset model.Time
}

// NewKeeper takes an id that is the same on all nodes which read one clock, or 0.
func NewKeeper(log *logbook.Log, id uint64) *Keeper {
	return &Keeper{env: log.Env, log: log, id: id, clocks: wallClocks{}, roundTrips: roundTrips{}}
}

// Tick is called each second.
func (k *Keeper) Tick() {
	k.clocks.expire(k.env.Uptime())
	k.tell()
}

func (k *Keeper) tell() {
	k.watchForSleep()
	sample := k.clockSample()
	sample.Asks = int64(k.age())
	k.log.ToControlReplicas(actor.LanePort(k.log.Lane), sample)
}

func (k *Keeper) clockSample() *meshpb.ClockSample {
	return &meshpb.ClockSample{
		Now: int64(k.env.Now()), Logical: int64(k.logical.now(k.env.Uptime())), Doubted: k.logical.doubted, ClockId: k.id,
		SettingFor: int64(max(k.logical.settingUntil-k.env.Uptime(), 0)),
	}
}

// age is the time since this node started, sleeps included. It is never 0.
func (k *Keeper) age() time.Duration { return k.env.Uptime() + k.env.Slept() + 1 }

// roundTrips holds how long each control replica last took to tell its clock, and when its answer came.
type roundTrips map[model.NodeID]roundTrip

type roundTrip struct{ took, at time.Duration }

// prompt reports whether an answer came as soon as its link allows. A slow link delays the next one just as much, and a pause does not.
func (r roundTrips) prompt(node model.NodeID, asked, now time.Duration) bool {
	last, took := r[node], now-asked
	switch {
	case took < 0:
		return false // an earlier run asked
	case asked < last.at:
		return took <= clockTolerance // the same pause may have held both
	}
	r[node] = roundTrip{took, now}
	return min(took, (took-last.took).Abs()) <= clockTolerance
}

// Note takes a node's sample.
func (k *Keeper) Note(node model.NodeID, m *meshpb.ClockSample) {
	k.watchForSleep()
	uptime := k.env.Uptime()
	// A sample may have lain in a socket for any time, so a replica's counts only as a prompt answer.
	prompt := m.Answers != 0 && k.roundTrips.prompt(node, time.Duration(m.Answers), k.age())
	if m.Logical != 0 && node.Role() == model.Journal && (prompt && !k.logical.known || node == k.log.Leader && node != k.env.Self().Node) {
		k.logical.hear(model.Time(m.Logical), uptime)
		k.logical.doubted, k.logical.settingUntil = m.Doubted, uptime+min(time.Duration(m.SettingFor), settingWait)
	}
	answer, unread := k.clockSample(), !prompt && k.clocks[node] == nil
	if answer.Answers = m.Asks; unread {
		answer.Asks = int64(k.age())
	}
	if node.Role() == model.Journal && (m.Asks != 0 || m.Answers != 0 && unread) {
		k.env.Send(actor.Addr{Node: node, Port: actor.LanePort(k.log.Lane)}, answer)
	}
	if !prompt && slices.Contains(k.log.Topology.Lanes[model.ControlLane].Replicas, uint32(node)) {
		return
	}
	// Devices may be waiting for the clocks to be set right, and so large a step back is no delay.
	if w := k.clocks[node]; w != nil && (k.logical.doubted || w.wrong) {
		w.offsets = slices.DeleteFunc(w.offsets, func(earlier model.Time) bool { return time.Duration(earlier-model.Time(m.Now))+uptime > briefStop })
	}
	k.clocks.add(node, model.Time(m.Now), k.logical.now(uptime), uptime)
	k.clocks[node].id = cmp.Or(m.ClockId, k.clocks[node].id)
}
