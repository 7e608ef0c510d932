// Package verify has a lane's leader journal the digests that two copies share, and evict a copy that differs from them.
package verify

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// digestsGap batches epochs into digests inputs.
	digestsGap = 40 * time.Millisecond
	// These bound one of them, which must fit in an entry however long verification has stalled.
	maxDigestEpochs = 256
	maxDigests      = 100_000
	// forgetTicks without a report, a copy is taken to be gone.
	forgetTicks = int(10 * time.Second / logbook.TickEvery)
)

// Verifier compares the copies of every shard, for one term.
type Verifier struct {
	Shards []*agreement.Shard

	env       actor.Env
	log       *logbook.Log
	writer    *logbook.Writer
	journaled model.Epoch
	nextAt    time.Duration
	reported  model.DigestReader
	// news says that some shard's agreement has advanced.
	news bool
}

// New goes on from what the log calls verified.
func New(log *logbook.Log, writer *logbook.Writer) *Verifier {
	v := &Verifier{env: log.Env, log: log, writer: writer, journaled: max(log.Ledger.Verified, log.AfterEpoch())}
	for range log.Lane.Shards() {
		v.Shards = append(v.Shards, agreement.New(v.journaled))
	}
	return v
}

// Tick is called every logbook.TickEvery.
func (v *Verifier) Tick() {
	for _, s := range v.Shards {
		s.Age(forgetTicks, v.journaled)
	}
}

// mayRunCopies reports whether a node's digests count. A node that has left the control lane may not know it yet.
func (v *Verifier) mayRunCopies(node model.NodeID) bool {
	return node.Role() == v.log.CopyRole() && (v.log.Lane != model.ControlLane || slices.Contains(v.log.GridHosts(), node))
}

// Take compares a copy's report, and calls outvoted for each copy that two others now disagree with. It returns the answer, or nil if the report does not count.
func (v *Verifier) Take(from model.NodeID, m *meshpb.Report, outvoted func(*journalpb.Divergence)) *meshpb.ReportAck {
	if int(m.Shard) >= len(v.Shards) || !v.mayRunCopies(from) {
		return nil
	}
	// Digests that make no sense count as none. If the report were ignored, the copy would repeat it for ever, and never be outvoted.
	digests, _ := v.reported.Read(m.Digests)
	shard := v.Shards[m.Shard]
	run := shard.Run(from, m.Session, model.Epoch(m.Oldest))
	run.Wake, run.Millicores = model.Time(m.Wake), int(m.Millicores)
	follows := run.Add(model.Epoch(m.After), model.Epoch(m.Through), digests)
	for _, loss := range shard.Compare(v.log.Quorum(v.log.Lane)) {
		outvoted(v.evict(int(m.Shard), loss))
	}
	v.news = true
	return &meshpb.ReportAck{Shard: m.Shard, Session: m.Session, Have: uint64(run.Have), Gap: !follows, Again: run.Again}
}

// evict journals that a copy was outvoted. The copy stops when its feed reaches
// this input, so it has sent nothing from a later epoch.
func (v *Verifier) evict(shard int, loss agreement.Loss) *journalpb.Divergence {
	divergence := &journalpb.Divergence{
		Lane: uint32(v.log.Lane), Shard: uint32(shard), Worker: uint32(loss.Node),
		FromEpoch: uint64(loss.Epoch), ThroughEpoch: uint64(max(v.writer.Epoch, loss.Epoch)),
	}
	if agreement.IsCell(loss.Cell) {
		divergence.Cell = uint64(loss.Cell)
	}
	v.env.Log().Error("a copy diverged and was outvoted", "lane", v.log.Lane, "shard", shard,
		"copy", loss.Node, "epoch", loss.Epoch, "cell", model.CellID(divergence.Cell))
	v.writer.Add(&model.Input{Kind: model.KindEviction, Source: loss.Session, Body: model.Marshal(divergence)})
	return divergence
}

// Due returns the digests that are to be journaled now, or nil.
func (v *Verifier) Due() *journalpb.Digests {
	if !v.news || v.env.Uptime() < v.nextAt {
		return nil
	}
	digests := v.take()
	if digests != nil {
		v.nextAt = v.env.Uptime() + digestsGap
	}
	return digests
}

// count returns how many digests are agreed and not yet journaled, through an epoch.
func (v *Verifier) count(through model.Epoch) (n int) {
	for _, s := range v.Shards {
		n += len(s.Between(v.journaled, through))
	}
	return n
}

// take returns the next digests to journal, or nil if some shard has agreed on no further epoch.
func (v *Verifier) take() *journalpb.Digests {
	agreed := v.Shards[0].Agreed
	for _, s := range v.Shards {
		agreed = min(agreed, s.Agreed)
	}
	through := min(agreed, v.journaled+maxDigestEpochs)
	for through > v.journaled+1 && v.count(through) > maxDigests {
		through = (v.journaled + through) / 2
	}
	if v.news = through < agreed; through <= v.journaled {
		return nil
	}
	cells := make([]model.CellDigest, 0, v.count(through))
	var states []*journalpb.StateDigest
	for shard, s := range v.Shards {
		for _, d := range s.Between(v.journaled, through) {
			if cells = append(cells, d); d.Cell == agreement.StateCell {
				states = append(states, agreement.StateOf(shard, d))
			}
		}
	}
	sent := make([]uint64, through-v.journaled)
	cells = slices.DeleteFunc(cells, func(d model.CellDigest) bool {
		if d.Cell == agreement.SentCell {
			sent[d.Epoch-v.journaled-1] += binary.LittleEndian.Uint64(d.Digest[:])
		}
		return !agreement.IsCell(d.Cell)
	})
	slices.SortFunc(cells, model.CompareDigests)
	digests := &journalpb.Digests{
		FromEpoch: uint64(v.journaled + 1), ThroughEpoch: uint64(through), Cells: model.AppendDigests(nil, cells...), Sent: sent,
		States: states,
	}
	v.journaled = through
	return digests
}

// WhyUnverified describes the copies of the shard that has come least far.
func (v *Verifier) WhyUnverified(hosts func(shard int) []model.NodeID) string {
	shard := 0
	for i, s := range v.Shards {
		if s.Agreed < v.Shards[shard].Agreed {
			shard = i
		}
	}
	agreed, nodes := v.Shards[shard], hosts(shard)
	switch {
	case agreed.Agreed > v.log.Ledger.Verified:
		return "its copies agree, but the lane does not commit their digests"
	case agreed.Disputed != nil:
		return fmt.Sprintf("the copies of %s disagree", v.log.NameShard(shard))
	case len(nodes) < v.log.Quorum(v.log.Lane):
		return fmt.Sprintf("%s needs two workers, and %d reach the lane", v.log.NameShard(shard), len(nodes))
	}
	var copies []string
	for _, node := range nodes {
		if run := agreed.Find(node); run == nil {
			copies = append(copies, fmt.Sprintf("%s has not started it, or is not heard", node))
		} else {
			copies = append(copies, fmt.Sprintf("%s is at epoch %d", node, run.At))
		}
	}
	return fmt.Sprintf("%s is behind epoch %d: %s", v.log.NameShard(shard), v.log.Ledger.Seal.Epoch, strings.Join(copies, ", and "))
}
