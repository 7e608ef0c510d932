package lane

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/admission"
	"github.com/reprise-grid/reprise/internal/journal/lane/crew"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/reach"
	"github.com/reprise-grid/reprise/internal/journal/lane/shortcut"
	"github.com/reprise-grid/reprise/internal/journal/lane/verify"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// Reports to the control lane are between reportGap and reportTicks apart.
	reportGap   = 20 * time.Millisecond
	reportTicks = 5
	// maxReportDigests bounds one.
	maxReportDigests = 1024
)

// dataDuties are those of a data lane's leader. It passes each message to the part that it concerns, and reports on them all to the control lane.
type dataDuties struct {
	env    actor.Env
	log    *logbook.Log
	writer *logbook.Writer
	view   *View

	desk      *admission.Desk
	verifier  *verify.Verifier
	markers   *markerSources
	crew      *crew.Crew
	inquiries inquiries
	anteroom  anteroom
	outlet    *outlet
	entrance  *shortcut.Entrance
	answers   answers

	ticks int
	// reported is in the last report, and toldAll in the last that every replica was sent.
	reported, toldAll progress
	reportAt          time.Duration
	work              workCount
}

// progress is what the control lane waits to hear about.
type progress struct {
	busy bool
	// settled is the lane's own, and final is the epoch through which its digests and balances are.
	settled, final model.Epoch
	// mebibytes are those of the cells.
	mebibytes int64
	// lag is that of the workers, in whole epochs.
	lag time.Duration
}

func newDataDuties(l *Lane, offers actor.Env, writer *logbook.Writer) *dataDuties {
	d := &dataDuties{
		env: l.env, log: l.log, writer: writer, view: l.config.View, answers: answers{env: l.env, lane: l.log.Lane},
		desk: admission.New(offers, l.log, writer, nil, 0), verifier: verify.New(l.log, writer), entrance: shortcut.NewEntrance(l.log.Lane),
	}
	d.markers = newMarkerSources(l.log, writer, d.desk)
	d.outlet = newOutlet(l.env, l.log, writer, d.desk)
	d.crew = crew.New(l.log, writer, l.links, &l.workers, d.verifier.Shards)
	d.anteroom = anteroom{env: l.env, log: l.log, writer: writer, admit: d.takeVouch, timed: d.crew.Placement.NoteOutputs}
	// The term keeps an answer to an earlier leadership from matching.
	d.inquiries = inquiries{env: l.env, lane: l.log.Lane, workers: &d.crew.Placement.Workers, shards: d.verifier.Shards, lastID: writer.Term << 32}
	return d
}

func (d *dataDuties) Desk() *admission.Desk { return d.desk }

func (d *dataDuties) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Markers:
		d.markers.receive(from, m)
	case *meshpb.GridAnswer:
		d.forgetEnded(from, m.Answer.GetEnded())
	case *meshpb.GetProgress:
		d.inquiries.inquire(from, m)
	case *meshpb.Progress:
		d.inquiries.progressed(from, m)
	case *meshpb.Account:
		if from.Node.Role() == model.Worker {
			d.takeAccount(from.Node, m)
		}
	case *meshpb.ShortcutVouches:
		if from.Node.Role() == model.Worker {
			d.entrance.Take(from.Node, m)
		}
	case *meshpb.SavedLog:
		if lane, ok := from.Port.Lane(); ok && from.Node.Role() == model.Journal {
			d.entrance.Hear(lane, from.Node, m)
		}
	case *meshpb.Hello:
		if from.Node.Role() == model.Worker {
			d.crew.Hello(from, m)
		}
	case *journalpb.Overload:
		if from.Node.Role() == model.Worker {
			d.crew.Wishes.Ask(from.Node, m, d.env.Uptime())
			d.sendCeilings()
		}
	case *meshpb.Backlogs:
		if from.Node.Role() == model.Worker {
			d.desk.Backlogs.Hear(from.Node, m, d.env.Uptime())
		}
	default:
		d.outlet.receive(from, msg)
	}
}

func (d *dataDuties) takeAccount(worker model.NodeID, m *meshpb.Account) {
	for _, vouch := range m.Vouches {
		d.anteroom.take(worker, vouch)
	}
	for _, report := range m.Reports {
		if ack := d.verifier.Take(worker, report, d.outvoted); ack != nil {
			d.answers.acknowledge(worker, ack)
			d.desk.HearCopy(worker, report)
			d.outlet.gate.Cover(worker, report.Shard, report.Coverage)
		}
	}
}

func (d *dataDuties) takeVouch(worker model.NodeID, m *meshpb.Vouch, part gate.Part) {
	if refusal := d.outlet.take(worker, m, part); refusal != nil {
		d.answers.pass(worker, refusal)
	}
}

func (d *dataDuties) outvoted(divergence *journalpb.Divergence) {
	d.crew.Placement.Outvote(int(divergence.Shard), model.NodeID(divergence.Worker))
}

// sendCeilings needs no answer. If they are lost, the workers' next renewal puts that right.
func (d *dataDuties) sendCeilings() {
	if decided := d.crew.Ceilings(); decided != nil {
		d.outlet.crossings.Send(model.ControlLane, decided)
	}
}

func (d *dataDuties) Tick() {
	d.verifier.Tick()
	d.markers.tick(d.ticks)
	d.inquiries.expire()
	d.ticks++
	news := d.crew.Tick()
	for shard, workers := range d.crew.Placement.Workers {
		d.view.setWorkers(shard, workers)
	}
	d.askEnded()
	d.sendCeilings()
	if brakes := d.crew.Brakes(); brakes != nil {
		d.outlet.crossings.Send(model.ControlLane, brakes)
	}
	if causes := d.crew.Ration(&d.desk.Backlogs); causes != nil {
		d.outlet.crossings.Send(model.ControlLane, causes)
	}
	d.outlet.tick(&d.crew.Placement.Workers, d.log.Ledger)
	d.entrance.Tick(d.env.Uptime(), d.outlet.forgettable())
	d.planShortcuts()
	if news || d.ticks%reportTicks == 0 || d.progress() != d.toldAll {
		d.report(0)
	}
}

func (d *dataDuties) planShortcuts() {
	fastest, _ := d.writer.CommitTimes()
	plan := d.outlet.shortcuts.Plan(d.log, fastest, d.outlet.crossings.Leader)
	if plan == nil {
		return
	}
	for _, peer := range d.log.Raft.Peers() {
		d.env.Send(actor.Addr{Node: peer.Node, Port: d.env.Self().Port}, plan)
	}
	for _, worker := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.crew.Placement.Workers[:]...)))) {
		d.env.Send(actor.Addr{Node: worker, Port: actor.TapPort(d.log.Lane)}, plan)
	}
}

func (d *dataDuties) Flush() (wakeAt time.Duration) {
	if digests := d.verifier.Due(); digests != nil {
		digests.DeliveredEpoch = uint64(d.outlet.delivered)
		d.writer.Record(model.KindDigests, digests)
	}
	d.desk.Pace(d.log.Raft.Committed(), d.desk.WorkersLag())
	resting := !d.crew.WakeSoon && !d.writer.Busy() && !d.desk.AwaitsEpoch()
	d.markers.rest(resting)
	d.markers.refill()
	d.log.Raft.SetResting(resting)
	d.anteroom.flush()
	d.entrance.Flush(d.desk.AdmitCrossings)
	d.outlet.flush()
	wakeAt = d.answers.flush(d.outlet.gate, &d.crew.Placement.Workers)
	if now := d.progress(); now.busy != d.reported.busy {
		d.report(0)
	} else if now != d.reported && d.env.Uptime() >= d.reportAt {
		d.report(d.outlet.crossings.Leader(model.ControlLane))
	}
	return wakeAt
}

func (d *dataDuties) Advice() reach.Advice {
	advice := d.crew.Advice()
	advice.Better, advice.RuledOut = d.markers.better, d.markers.cutOff()
	return advice
}

func (d *dataDuties) Describe(status *reprisev1.LaneStatus) { d.crew.Describe(status) }

func (d *dataDuties) Causes() []string {
	return []string{
		fmt.Sprintf("no %d grids send it the same marker for epoch %d; check lane 0 and its grids, and the links to its nodes",
			d.log.Quorum(model.ControlLane), d.markers.taken+1),
		d.verifier.WhyUnverified(func(shard int) []model.NodeID { return d.crew.Placement.Workers[shard] }),
	}
}

func (d *dataDuties) progress() progress {
	books := d.log.Ledger
	return progress{
		d.crew.WakeSoon || d.writer.Busy(), min(books.Verified, d.crew.Settled()), min(books.Verified, books.Seal.Settled), d.crew.Placement.Bytes() >> 20,
		d.desk.WorkersLag().Truncate(logbook.DefaultEpoch),
	}
}

// report goes to one replica of the control lane, or for 0 to all. Only their leader needs more than one in a tick.
func (d *dataDuties) report(only model.NodeID) {
	d.reported, d.reportAt = d.progress(), d.env.Uptime()+reportGap
	first := d.log.Ledger.FirstUnchained()
	report := &meshpb.LaneReport{
		Lane: uint32(d.log.Lane), First: uint64(first), Settled: uint64(d.reported.settled), Busy: d.reported.busy, Divergences: d.log.Ledger.Divergences,
		CellBytes: uint64(d.crew.Placement.Bytes()), InputsSinceCheckpoint: d.work.since(d.log.Ledger.CheckpointTime, d.log.Ledger.Inputs+d.log.Ledger.Crossings),
		Epoch: uint64(d.log.Ledger.Seal.Epoch), ShorthandedMillicores: uint32(d.crew.ShorthandedMillicores),
		Bytes: d.log.Ledger.Bytes, Millicores: uint32(d.crew.Millicores), Cells: uint32(d.crew.Placement.Cells()), Crew: d.crew.Roll(),
		WorkersLag: int64(d.desk.WorkersLag()), Workers: uint32(d.crew.Placement.Seated()), Verified: uint64(d.log.Ledger.Verified),
	}
	for epoch := first; epoch <= d.reported.final && epoch < first+maxReportDigests; epoch++ {
		report.Balances = append(report.Balances, d.log.Ledger.Balance(epoch))
	}
	report.Digests = model.JoinHashes(d.log.Ledger.Unchained[:len(report.Balances)])
	if only != 0 {
		d.env.Send(actor.Addr{Node: only, Port: actor.LanePort(model.ControlLane)}, report)
		return
	}
	d.toldAll = d.reported
	d.log.ToControlReplicas(actor.LanePort(model.ControlLane), report)
}

// workCount counts some of a lane's work since its last checkpoint, or since the count began.
type workCount struct {
	checkpointTime model.Time
	before         uint64
}

func (w *workCount) since(checkpointTime model.Time, total uint64) uint64 {
	if w.checkpointTime != checkpointTime || total < w.before {
		*w = workCount{checkpointTime, total}
	}
	return total - w.before
}
