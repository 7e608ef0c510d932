package follower

import (
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
)

// StateCell stands in a report for the shard's checkpoint, so that copies agree
// on their whole state too. It is never journaled.
const StateCell model.CellID = math.MaxUint64

const (
	// reportGap batches epochs into reports. It adds to the lag of hashes and
	// telemetry, and to no message's wait.
	reportGap = 50 * time.Millisecond
	// resendAfter, a report that has not been acknowledged is sent again.
	resendAfter = 400 * time.Millisecond
	// maxReportEpochs bounds one report.
	maxReportEpochs = 2048
)

// reporter keeps a copy's digests until a leader has seen them and they are journaled.
type reporter struct {
	open    []model.CellDigest // after through, in any order
	digests []model.CellDigest // oldest < epoch <= through, in order

	oldest, through model.Epoch
	sent, acked     model.Epoch
	sentAt, ackedAt time.Duration
}

func (r *reporter) start(epoch model.Epoch) {
	*r = reporter{oldest: epoch, through: epoch, sent: epoch, acked: epoch}
}

// AddDigest notes the digest of a block.
func (f *Follower) AddDigest(d model.CellDigest) { f.reporter.open = append(f.reporter.open, d) }

// Status is what a copy says about itself with each report.
type Status struct {
	// Complete is the epoch through which every digest has been added.
	Complete   model.Epoch
	Wake       model.Time
	Millicores int
}

// ReportDue reports whether Report would send something, were the copy complete through that epoch.
func (f *Follower) ReportDue(complete model.Epoch) bool {
	r := &f.reporter
	now := f.env.Uptime()
	if !f.Restored() || now < r.sentAt+reportGap {
		return false
	}
	stuck := r.sent > f.News.Verified && now >= r.ackedAt+resendAfter && now >= r.sentAt+resendAfter
	return min(complete, f.uploads.savedThrough()) > r.sent || stuck
}

// Report sends the leader the digests that it has not been sent. With none, it
// draws an acknowledgement that shows what a new leader lacks.
func (f *Follower) Report(status Status) {
	r := &f.reporter
	r.close(min(status.Complete, f.uploads.savedThrough()))
	if done := min(r.acked, f.News.Verified, r.through); done > r.oldest {
		r.digests, r.oldest = slices.Delete(r.digests, 0, model.DigestsThrough(r.digests, done)), done
	}
	from := min(max(r.sent, r.oldest), r.through)
	r.sent, r.sentAt = min(r.through, from+maxReportEpochs), f.env.Uptime()
	f.leader(&meshpb.Report{
		Shard: uint32(f.shard), Session: f.session, After: uint64(from), Through: uint64(r.sent), Oldest: uint64(r.oldest),
		Digests: model.AppendDigests(nil, r.digests[model.DigestsThrough(r.digests, from):model.DigestsThrough(r.digests, r.sent)]...),
		Wake:    int64(status.Wake), Millicores: uint32(status.Millicores),
	})
}

func (r *reporter) close(through model.Epoch) {
	if through <= r.through {
		return
	}
	slices.SortFunc(r.open, model.CompareDigests)
	n := model.DigestsThrough(r.open, through)
	r.digests = append(r.digests, r.open[:n]...)
	r.open, r.through = slices.Delete(r.open, 0, n), through
}

func (f *Follower) acknowledged(m *meshpb.ReportAck) {
	if m.Session != f.session {
		return
	}
	r := &f.reporter
	r.acked, r.ackedAt = model.Epoch(m.Have), f.env.Uptime()
	if m.Gap {
		r.sent = r.acked
	}
}
