package lane

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// digestsGap batches epochs into digests inputs.
	digestsGap = 40 * time.Millisecond
	// These bound one of them, which must fit in an entry however long verification has stalled.
	maxDigestEpochs = 256
	maxDigests      = 100_000
	// forgetTicks without a report, a copy is taken to be gone.
	forgetTicks = int(10 * time.Second / leaderTickEvery)
)

// verifier compares the copies of every shard.
type verifier struct {
	shards    []*agreement.Shard
	journaled model.Epoch
	nextAt    time.Duration
	// news says that some shard's agreement has advanced.
	news bool
}

func newVerifier(lane model.LaneID, verified model.Epoch) verifier {
	v := verifier{journaled: verified}
	for range lane.Shards() {
		v.shards = append(v.shards, agreement.New(verified))
	}
	return v
}

func (v *verifier) expire() {
	for _, s := range v.shards {
		s.Age(forgetTicks, v.journaled)
	}
}

// quorum is how many runs of the grid, or of a cell, must agree.
func (l *Lane) quorum(of model.LaneID) int {
	if of == model.ControlLane {
		return min(2, len(l.Topology.Lanes[model.ControlLane].Replicas))
	}
	return placement.Quorum
}

func (l *leader) reported(from actor.Addr, m *meshpb.Report) {
	if int(m.Shard) >= len(l.verifier.shards) {
		return
	}
	// Digests that make no sense count as none. If the report were ignored, the copy would repeat it for ever, and never be outvoted.
	digests, _ := model.ReadDigests(m.Digests)
	shard := l.verifier.shards[m.Shard]
	run := shard.Run(from.Node, m.Session, model.Epoch(m.Oldest))
	run.Wake, run.Millicores = model.Time(m.Wake), int(m.Millicores)
	follows := run.Add(model.Epoch(m.After), model.Epoch(m.Through), digests)
	for _, loss := range shard.Compare(l.quorum(l.ID)) {
		l.evict(int(m.Shard), loss)
	}
	l.verifier.news = true
	l.env.Send(from, &meshpb.ReportAck{Session: m.Session, Have: uint64(run.Have), Gap: !follows, Again: run.Again})
}

// evict journals that a copy was outvoted. The copy stops when its feed reaches
// this input, so it has sent nothing from a later epoch.
func (l *leader) evict(shard int, loss agreement.Loss) {
	divergence := &journalpb.Divergence{
		Lane: uint32(l.ID), Shard: uint32(shard), Worker: uint32(loss.Node),
		FromEpoch: uint64(loss.Epoch), ThroughEpoch: uint64(max(l.epoch, loss.Epoch)),
	}
	if copies.IsCell(loss.Cell) {
		divergence.Cell = uint64(loss.Cell)
	}
	l.env.Log().Error("a copy diverged and was outvoted", "lane", l.ID, "shard", shard,
		"copy", loss.Node, "epoch", loss.Epoch, "cell", model.CellID(divergence.Cell))
	l.add(&model.Input{Kind: model.KindEviction, Source: loss.Session, Body: model.Marshal(divergence)})
	l.duties.outvoted(divergence)
}

func (l *leader) journalDigests() {
	v := &l.verifier
	if !v.news || l.env.Uptime() < v.nextAt {
		return
	}
	if digests := v.take(); digests != nil {
		if data, isData := l.duties.(*dataDuties); isData {
			digests.DeliveredEpoch = uint64(data.outlet.delivered)
		}
		l.record(model.KindDigests, digests)
		v.nextAt = l.env.Uptime() + digestsGap
	}
}

// count returns how many digests are agreed and not yet journaled, through an epoch.
func (v *verifier) count(through model.Epoch) (n int) {
	for _, s := range v.shards {
		n += len(s.Between(v.journaled, through))
	}
	return n
}

// take returns the next digests to journal, or nil if some shard has agreed on no further epoch.
func (v *verifier) take() *journalpb.Digests {
	agreed := v.shards[0].Agreed
	for _, s := range v.shards {
		agreed = min(agreed, s.Agreed)
	}
	through := min(agreed, v.journaled+maxDigestEpochs)
	for through > v.journaled+1 && v.count(through) > maxDigests {
		through = (v.journaled + through) / 2
	}
	if v.news = through < agreed; through <= v.journaled {
		return nil
	}
	var cells []model.CellDigest
	var states []*journalpb.StateDigest
	for shard, s := range v.shards {
		for _, d := range s.Between(v.journaled, through) {
			if cells = append(cells, d); d.Cell == copies.StateCell {
				states = append(states, copies.StateOf(shard, d))
			}
		}
	}
	sent := make([]uint64, through-v.journaled)
	cells = slices.DeleteFunc(cells, func(d model.CellDigest) bool {
		if d.Cell == copies.SentCell {
			sent[d.Epoch-v.journaled-1] += binary.LittleEndian.Uint64(d.Digest[:])
		}
		return !copies.IsCell(d.Cell)
	})
	slices.SortFunc(cells, model.CompareDigests)
	digests := &journalpb.Digests{
		FromEpoch: uint64(v.journaled + 1), ThroughEpoch: uint64(through), Cells: model.AppendDigests(nil, cells...), Sent: sent,
		States: states,
	}
	v.journaled = through
	return digests
}
