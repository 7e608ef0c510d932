package lane

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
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
	if m.Lane > model.MaxLanes || len(m.Digests) != len(m.Balances)*sha256.Size {
		return
	}
	for int(m.Lane) >= len(l.reports) {
		l.reports = append(l.reports, nil)
	}
	l.reports[m.Lane] = &laneReport{m, l.env.Uptime()}
	l.chainNews = true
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
	// nextAt is when it may next be extended.
	nextAt time.Duration
	// seen is the entry at which the chain was last found to go no further.
	seen uint64
}

// settled returns the epoch through which every lane's crossings are stamped.
func (c *controlDuties) settled() model.Epoch {
	settled := uint64(c.epoch)
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		settled = min(settled, max(c.report(lane).GetSettled(), c.topology.Lanes[lane].AfterEpoch))
	}
	return model.Epoch(settled)
}

// final returns every lane's digest of an epoch and the sum of their balances,
// or nil if a lane's are not final yet.
func (c *controlDuties) final(epoch model.Epoch) (digests []model.Hash, balance uint64) {
	if epoch > min(c.ledger.Verified, c.ledger.Seal.Settled) {
		return nil, 0
	}
	digests, balance = append(digests, c.ledger.Unchained[epoch-c.ledger.FirstUnchained()]), c.ledger.Balance(epoch)
	for lane := 1; lane < len(c.topology.Lanes) && c.topology.Lanes[lane].AfterEpoch < uint64(epoch); lane++ {
		r := c.report(lane)
		at := uint64(epoch) - r.GetFirst()
		if at >= uint64(len(r.GetBalances())) {
			return nil, 0
		}
		digests, balance = append(digests, model.Hash(r.Digests[at*sha256.Size:])), balance+r.Balances[at]
	}
	return digests, balance
}

func (c *controlDuties) extendChain() {
	if !c.chainNews && c.chain.seen == c.ledger.Index || c.env.Uptime() < c.chain.nextAt {
		return
	}
	c.chainNews, c.chain.seen = false, c.ledger.Index
	first := c.chain.epoch + 1
	var hashes []model.Hash
	unbalanced := &journalpb.Divergence{Unbalanced: true}
	for digests, balance := c.final(first); digests != nil; digests, balance = c.final(c.chain.epoch + 1) {
		c.chain.epoch++
		c.chain.hash = model.EpochHash(c.chain.hash, c.chain.epoch, digests)
		hashes = append(hashes, c.chain.hash)
		if balance != 0 {
			unbalanced.FromEpoch, unbalanced.ThroughEpoch = cmp.Or(unbalanced.FromEpoch, uint64(c.chain.epoch)), uint64(c.chain.epoch)
		}
	}
	if len(hashes) == 0 {
		return
	}
	// Replay needs to know of a divergence before it meets the epochs that it touched.
	for lane := range c.reports {
		for _, d := range c.report(lane).GetDivergences() {
			c.recordDivergence(d)
		}
	}
	if unbalanced.FromEpoch != 0 {
		c.recordDivergence(unbalanced)
	}
	c.record(model.KindHashes, &journalpb.Hashes{FromEpoch: uint64(first), Hashes: model.JoinHashes(hashes)})
	c.chain.nextAt = c.env.Uptime() + chainGap
}

func (c *controlDuties) recordDivergence(d *journalpb.Divergence) {
	if !slices.ContainsFunc(c.chain.divergences, func(known *journalpb.Divergence) bool { return proto.Equal(d, known) }) {
		c.record(model.KindEviction, d)
		c.outvoted(d)
	}
}

// outvoted makes a divergence a fault of the grid.
func (c *controlDuties) outvoted(d *journalpb.Divergence) {
	c.chain.divergences = append(slices.Clip(c.chain.divergences), d)
	c.control(&journalpb.Control{Kind: &journalpb.Control_Divergence{Divergence: d}})
}
