package control

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// chainGap batches epochs into hashes inputs.
const chainGap = 40 * time.Millisecond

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
func (c *Leader) settled() model.Epoch {
	settled := uint64(c.writer.Epoch)
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		settled = min(settled, max(c.standby.report(lane).GetSettled(), c.topology.Lanes[lane].AfterEpoch))
	}
	return model.Epoch(settled)
}

// final returns every lane's digest of an epoch and the sum of their balances,
// or nil if a lane's are not final yet.
func (c *Leader) final(epoch model.Epoch) (digests []model.Hash, balance uint64) {
	if epoch > min(c.log.Ledger.Verified, c.log.Ledger.Seal.Settled) {
		return nil, 0
	}
	digests, balance = append(digests, c.log.Ledger.Unchained[epoch-c.log.Ledger.FirstUnchained()]), c.log.Ledger.Balance(epoch)
	for lane := 1; lane < len(c.topology.Lanes) && c.topology.Lanes[lane].AfterEpoch < uint64(epoch); lane++ {
		r := c.standby.report(lane)
		at := uint64(epoch) - r.GetFirst()
		if at >= uint64(len(r.GetBalances())) {
			return nil, 0
		}
		digests, balance = append(digests, model.Hash(r.Digests[at*sha256.Size:])), balance+r.Balances[at]
	}
	return digests, balance
}

func (c *Leader) extendChain() {
	if !c.standby.chainNews && c.chain.seen == c.log.Ledger.Index || c.env.Uptime() < c.chain.nextAt {
		return
	}
	c.standby.chainNews, c.chain.seen = false, c.log.Ledger.Index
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
	for lane := range c.standby.reports {
		for _, d := range c.standby.report(lane).GetDivergences() {
			c.recordDivergence(d)
		}
	}
	if unbalanced.FromEpoch != 0 {
		c.recordDivergence(unbalanced)
	}
	c.writer.Record(model.KindHashes, &journalpb.Hashes{FromEpoch: uint64(first), Hashes: model.JoinHashes(hashes)})
	c.chain.nextAt = c.env.Uptime() + chainGap
}

func (c *Leader) recordDivergence(d *journalpb.Divergence) {
	if !slices.ContainsFunc(c.chain.divergences, func(known *journalpb.Divergence) bool { return proto.Equal(d, known) }) {
		c.writer.Record(model.KindEviction, d)
		c.outvoted(d)
	}
}

// outvoted makes a divergence a fault of the grid.
func (c *Leader) outvoted(d *journalpb.Divergence) {
	c.chain.divergences = append(slices.Clip(c.chain.divergences), d)
	c.control(&journalpb.Control{Kind: &journalpb.Control_Divergence{Divergence: d}})
}

// mostNamed bounds a list of causes.
const mostNamed = 3

// whyUnchained names the data lanes that the next hash waits for.
func (c *Leader) whyUnchained() string {
	var causes []string
	next := uint64(c.log.Ledger.Chained) + 1
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		switch r := c.standby.report(lane); {
		case c.topology.Lanes[lane].AfterEpoch >= next:
		case r == nil || c.env.Uptime()-c.standby.reports[lane].at > crewLife:
			causes = append(causes, fmt.Sprintf("lane %d sends no reports", lane))
		case r.Settled < next:
			causes = append(causes, fmt.Sprintf("lane %d has not verified epoch %d, or its workers cannot get what their cells sent in it saved", lane, next))
		case r.First > next:
			causes = append(causes, fmt.Sprintf("lane %d has dropped its digests before epoch %d, as if it came from another history", lane, r.First))
		case c.log.Ledger.Seal.Settled >= model.Epoch(next) && r.First+uint64(len(r.Balances)) <= next:
			causes = append(causes, fmt.Sprintf("lane %d has yet to take the marker that settles epoch %d", lane, next))
		}
	}
	if len(causes) > mostNamed {
		causes = append(causes[:mostNamed], fmt.Sprintf("it waits for %d more lanes", len(causes)-mostNamed))
	}
	return cmp.Or(strings.Join(causes, "; "), "lane 0 does not commit them")
}
