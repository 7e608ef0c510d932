package lane

import (
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
)

// chainGap batches epochs into hashes inputs.
const chainGap = 40 * time.Millisecond

// laneReport is the latest word from a data lane. It states only what is
// committed there, so that of a deposed leader is as good as any.
type laneReport struct {
	*meshpb.LaneReport
	at time.Duration
}

func (l *Lane) noteReport(m *meshpb.LaneReport) {
	if m.Lane > model.MaxLanes {
		return
	}
	for int(m.Lane) >= len(l.reports) {
		l.reports = append(l.reports, nil)
	}
	l.reports[m.Lane] = &laneReport{m, l.env.Uptime()}
}

func (l *Lane) report(lane int) *meshpb.LaneReport {
	if lane >= len(l.reports) || l.reports[lane] == nil {
		return nil
	}
	return l.reports[lane].LaneReport
}

// chain is the end of the hash chain.
type chain struct {
	epoch       model.Epoch
	hash        model.Hash
	divergences []*journalpb.Divergence
	nextAt      time.Duration
}

// settled returns the epoch through which every lane's crossings are stamped.
func (c *controlDuties) settled() model.Epoch {
	settled := uint64(c.epoch)
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		settled = min(settled, max(c.report(lane).GetSettled(), c.topology.Lanes[lane].AfterEpoch))
	}
	return model.Epoch(settled)
}

// laneDigests returns every lane's digest of an epoch, or nil if one is missing.
func (c *controlDuties) laneDigests(epoch model.Epoch) []model.Hash {
	if epoch > c.ledger.Verified {
		return nil
	}
	for lane := 1; lane < len(c.topology.Lanes) && c.topology.Lanes[lane].AfterEpoch < uint64(epoch); lane++ {
		if r := c.report(lane); uint64(epoch)-r.GetFirst() >= uint64(len(r.GetDigests())/sha256.Size) {
			return nil
		}
	}
	digests := []model.Hash{c.ledger.Unchained[epoch-c.ledger.FirstUnchained()]}
	for lane := 1; lane < len(c.topology.Lanes) && c.topology.Lanes[lane].AfterEpoch < uint64(epoch); lane++ {
		r := c.report(lane)
		digests = append(digests, model.Hash(r.Digests[(uint64(epoch)-r.First)*sha256.Size:]))
	}
	return digests
}

func (c *controlDuties) extendChain() {
	if c.env.Uptime() < c.chain.nextAt {
		return
	}
	first := c.chain.epoch + 1
	var hashes []model.Hash
	for digests := c.laneDigests(first); digests != nil; digests = c.laneDigests(c.chain.epoch + 1) {
		c.chain.epoch++
		c.chain.hash = model.EpochHash(c.chain.hash, c.chain.epoch, digests)
		hashes = append(hashes, c.chain.hash)
	}
	if len(hashes) == 0 {
		return
	}
	// Replay needs to know of a divergence before it meets the epochs that it touched.
	for lane := range c.reports {
		for _, d := range c.report(lane).GetDivergences() {
			if !slices.ContainsFunc(c.chain.divergences, func(known *journalpb.Divergence) bool { return proto.Equal(d, known) }) {
				c.record(model.KindEviction, d)
				c.outvoted(d)
			}
		}
	}
	c.record(model.KindHashes, &journalpb.Hashes{FromEpoch: uint64(first), Hashes: model.JoinHashes(hashes)})
	c.chain.nextAt = c.env.Uptime() + chainGap
}

// outvoted makes a divergence a fault of the grid.
func (c *controlDuties) outvoted(d *journalpb.Divergence) {
	c.chain.divergences = append(slices.Clip(c.chain.divergences), d)
	c.add(&model.Input{
		Kind: model.KindControl, Source: model.SourceOf(c.env.Self().Node, 0),
		Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Divergence{Divergence: d}}),
	})
}
