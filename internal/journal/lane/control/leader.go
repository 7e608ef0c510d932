// Package control has the duties of the control lane. Its leader ends epochs with seals, chains the lanes' digests into hashes,
// decides which jobs have room to start, and spreads workers and load over the data lanes.
package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/admission"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
	"github.com/reprise-grid/reprise/internal/journal/lane/clock"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/reach"
	"github.com/reprise-grid/reprise/internal/journal/lane/verify"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/fair"
)

// Settings are as in the lane's. A zero field takes its default.
type Settings struct {
	Epoch, CheckpointEvery time.Duration
	Limits                 balance.Limits
	MemoryBytes            int64
	Witnesses              *witness.Callers
}

// Leader does the control lane's duties for one term. Its fields include what is proposed and not yet committed.
type Leader struct {
	settings Settings
	env      actor.Env
	log      *logbook.Log
	writer   *logbook.Writer
	desk     *admission.Desk
	verifier *verify.Verifier
	standby  *Standby
	pilot    *clock.Pilot

	topology *journalpb.Topology
	seal     model.Seal
	// sealedAt is when the latest seal was due, and timerAt when the timer will next fire.
	sealedAt, timerAt time.Duration
	checkpointTime    model.Time
	// changed says that the cluster has been busy since the last checkpoint.
	changed        bool
	wantCheckpoint []actor.Addr
	// roomStated says that this leader has told the grid its room.
	roomStated bool

	chain     chain
	staff     staff
	spreading spreading
	intake    intake
	pace      pace
	// removalsTold says that the grid has been told of removed agents in this term.
	removalsTold bool
	finalizing   *finalizing
}

// Lead begins a term. Offers are answered through answers.
func (s *Standby) Lead(answers actor.Env, writer *logbook.Writer, settings Settings) *Leader {
	books := s.log.Ledger
	c := &Leader{
		settings: settings, env: s.env, log: s.log, writer: writer, verifier: verify.New(s.log, writer), standby: s, pilot: s.clocks.Lead(),
		topology: books.Topology, seal: books.Seal, checkpointTime: books.CheckpointTime,
		chain: chain{epoch: books.Chained, hash: books.Hash, divergences: books.Divergences}, staff: staff{env: s.env, standby: s, witnesses: settings.Witnesses},
	}
	c.intake = intake{log: s.log, writer: writer, standby: s, roster: &c.staff.roster, memoryBytes: settings.MemoryBytes, lanes: len(c.topology.GetLanes()) - 1}
	c.desk = admission.New(answers, s.log, writer, &c.intake, settings.Epoch)
	if c.pilot.Inherit(c.seal); c.topology == nil {
		c.setTopology(s.log.Topology)
	}
	return c
}

// Desk returns what answers the term's offers.
func (c *Leader) Desk() *admission.Desk { return c.desk }

// Receive takes what the desk does not.
func (c *Leader) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Enlist:
		if from.Node.Role() == model.Worker {
			c.staff.enlist(from.Node, m, c.topology)
		}
	case *journalpb.Overload:
		if from.Node.Role() == model.Journal {
			c.journalCeilings(from.Node, m)
		} else if from.Node.Role() == model.Worker {
			c.brakeSilentLane(m.Braked)
		}
	case *meshpb.GetTime:
		if now, known := c.pilot.Now(); known {
			c.env.Send(from, &meshpb.Time{Question: m, Time: int64(now)})
		}
	default:
		if from.Node.Role() == model.Journal {
			c.receiveFromJournal(from, msg)
		}
	}
}

func (c *Leader) receiveFromJournal(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Report:
		if ack := c.verifier.Take(from.Node, m, c.outvoted); ack != nil {
			c.env.Send(from, ack)
		}
	case *meshpb.Executed:
		c.pace.hear(from.Node, model.Epoch(m.Epoch))
	case clock.FirstWindow:
		c.pilot.Hear(m)
	case LiveJobs:
		c.intake.live = fair.Tally(m)
	case Starters:
		if full := c.intake.full(m); len(full) > 0 {
			c.journalCeilings(from.Node, &journalpb.Overload{Full: full})
		}
	case StepsLeft:
		c.writer.KeepBusy()
	case *meshpb.TakeCheckpoint:
		c.wantCheckpoint = append(c.wantCheckpoint, from)
		c.writer.KeepBusy()
	case *meshpb.GetSealed:
		books := c.log.Ledger
		c.env.Send(from, &meshpb.Sealed{
			Epoch: uint64(books.Seal.Epoch), ChainedEpoch: uint64(books.Chained), Problems: c.problems(), Topology: books.Topology,
			Shortage:    c.intake.shortage(),
			WrongClocks: c.pilot.WrongClocks(),
			SilentLanes: c.silentLanes(),
			LaneAdvice:  c.laneAdvice(),
			NeededLanes: uint32(c.neededLanes()),
		})
	case *meshpb.SetTopology:
		c.changeTopology(from, m)
	}
}

// Flush ends each turn of the lane. The seals have a timer of their own, so it asks for no other.
func (c *Leader) Flush() (wakeAt time.Duration) {
	if digests := c.verifier.Due(); digests != nil {
		c.writer.Record(model.KindDigests, digests)
	}
	c.extendChain()
	c.sealIfDue()
	c.desk.Pace(uint64(c.executed()), c.workersLag())
	return 0
}

// Tick is called every logbook.TickEvery.
func (c *Leader) Tick() {
	c.verifier.Tick()
	c.standby.hearsay.ask(c.log)
	if c.staff.tick(c.topology, c.writer.Epoch) {
		c.adoptLoans()
	}
	c.intake.tick(c.topology.Drained)
	c.stateRoom()
	if !c.removalsTold && c.writer.Switched() && c.log.Raft.Writable() {
		c.tellRemovedAgents()
	}
	c.spreadLoad()
}

func (c *Leader) control(control *journalpb.Control) { tellGrid(c.log, c.writer, control) }

// tellGrid adds an input for the grid in this node's own name.
func tellGrid(log *logbook.Log, writer *logbook.Writer, control *journalpb.Control) {
	writer.Add(gridInput(log, control))
}

func gridInput(log *logbook.Log, control *journalpb.Control) *model.Input {
	return &model.Input{Kind: model.KindControl, Source: model.SourceOf(log.Env.Self().Node, 0), Body: model.Marshal(control)}
}

// journalCeilings takes those of a data lane's leader. They pass the offers that wait, since each moment adds fuel that must be run.
func (c *Leader) journalCeilings(from model.NodeID, decided *journalpb.Overload) {
	if c.writer.Admitting() && c.log.Raft.Writable() && !c.writer.Swamped() {
		control := &journalpb.Control{Kind: &journalpb.Control_Overload{Overload: decided}}
		c.writer.Add(&model.Input{Kind: model.KindControl, Source: model.SourceOf(from, 0), Body: model.Marshal(control)})
	}
}

// brakeSilentLane takes a worker's word only for a lane that has no leader to judge it. That lane's cells are not running anyway.
func (c *Leader) brakeSilentLane(cells []uint64) {
	silent := c.silentLanes()
	cells = slices.DeleteFunc(slices.Clone(cells), func(id uint64) bool {
		_, isSilent := silent[uint32(model.CellID(id).Lane())]
		return !isSilent
	})
	if len(cells) > 0 && c.writer.Rules().BrakesSenders() {
		c.journalCeilings(c.env.Self().Node, &journalpb.Overload{Braked: cells})
	}
}

// stateRoom tells the grid, once in a term, how much of this node's memory it may fill. The rest is for the lanes, readers and garbage.
func (c *Leader) stateRoom() {
	if !c.roomStated && c.settings.MemoryBytes > 0 && c.writer.Switched() && c.log.Raft.Writable() {
		c.roomStated = true
		c.control(&journalpb.Control{Kind: &journalpb.Control_Room{Room: c.settings.MemoryBytes / 2}})
	}
}

// Advice implements the lane's duties. The control lane has none of its own on who should lead.
func (*Leader) Advice() reach.Advice { return reach.Advice{} }

// Describe adds nothing to the lane's status, since the answer to GetSealed has it.
func (*Leader) Describe(*reprisev1.LaneStatus) {}

// Causes says why the epochs, their verification and their hashes would stand still.
func (c *Leader) Causes() []string {
	return []string{
		"its leader seals no epoch",
		c.verifier.WhyUnverified(func(int) []model.NodeID { return c.log.GridHosts() }),
		c.whyUnchained(),
	}
}

func (c *Leader) problems() (problems []string) {
	if n := c.staff.roster.Len(); n < 2 {
		problems = append(problems, fmt.Sprintf("%d workers are running; hashes and telemetry need 2 to compare", n))
	}
	if !c.log.Raft.Writable() {
		problems = append(problems, "the control lane's disks are full or failing, so new inputs are refused")
	}
	if c.verifier.Shards[0].Disputed != nil {
		problems = append(problems, "two copies of the grid disagree, and no third has decided yet")
	}
	return slices.Concat(problems, c.staff.unheardWorkers(c.topology), c.pilot.Problems(c.seal, c.topology))
}
