package copies

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
)

const (
	// reportGap batches epochs into reports. It adds to the lag of hashes and
	// telemetry, and to no message's wait.
	reportGap = 50 * time.Millisecond
	// resendAfter, a report that has not been acknowledged is sent again.
	resendAfter = 400 * time.Millisecond
	// These bound one report. The mesh would drop a larger message each time that it was resent.
	maxReportEpochs  = 2048
	maxReportDigests = 100_000
)

// reporter keeps a copy's digests until a leader has seen them and they are journaled.
type reporter struct {
	open    []model.CellDigest // after through, in any order
	marks   []uint64           // for each epoch after through
	digests []model.CellDigest // oldest < epoch <= near, in order
	shelf   shelf              // near < epoch <= through

	oldest, near, through model.Epoch
	sent, acked           model.Epoch
	sentAt, ackedAt       time.Duration
}

func (r *reporter) start(epoch model.Epoch) {
	*r = reporter{oldest: epoch, near: epoch, through: epoch, sent: epoch, acked: epoch}
}

// AddDigest notes the digest of a block.
func (f *Subscriber) AddDigest(d model.CellDigest) { f.reporter.open = append(f.reporter.open, d) }

// AddCrossing notes a crossing that a cell has sent.
func (f *Subscriber) AddCrossing(in *model.Input) {
	r := &f.reporter
	if in.Epoch > r.through {
		at := int(in.Epoch - r.through - 1)
		r.marks = append(r.marks, make([]uint64, max(0, at+1-len(r.marks)))...)
		r.marks[at] += in.Mark()
	}
}

// Status is what a copy says about itself with each report.
type Status struct {
	// Complete is the epoch through which every digest has been added.
	Complete model.Epoch
	// Coverage is for the gate. The grid has none.
	Coverage   *meshpb.Coverage
	Wake       model.Time
	Millicores int
	// Rested is as in a Report.
	Rested model.Epoch
}

// ReportDue reports whether Report would send something, were the copy complete through that epoch.
func (f *Subscriber) ReportDue(complete model.Epoch) bool {
	r := &f.reporter
	now := f.env.Uptime()
	if !f.Restored() || now < r.sentAt+reportGap {
		return false
	}
	// A new leader settles no epoch before it has a report, and the cells may be waiting for just that.
	stuck := r.sent > min(f.News.Verified, f.News.Settled) && now >= r.ackedAt+resendAfter && now >= r.sentAt+resendAfter
	return min(complete, f.uploads.savedThrough()) > r.sent || stuck
}

// Report sends the leader the digests that it has not been sent. With none, it
// draws an acknowledgement that shows what a new leader lacks.
func (f *Subscriber) Report(status Status) {
	r := &f.reporter
	f.uploads.worth.millicores = status.Millicores
	r.close(min(status.Complete, f.uploads.savedThrough()))
	if done := min(r.acked, f.News.Verified, r.near); done > r.oldest {
		r.digests, r.oldest = slices.Delete(r.digests, 0, model.DigestsThrough(r.digests, done)), done
	}
	if err := f.restock(); err != nil {
		f.env.Log().Error("digests cannot be read back from the disk; starting again from a checkpoint", "lane", f.lane, "shard", f.shard, "error", err)
		f.Begin()
		return
	}
	from := min(max(r.sent, r.oldest), r.near)
	r.sent, r.sentAt = min(r.near, from+maxReportEpochs), f.env.Uptime()
	unsent := r.digests[model.DigestsThrough(r.digests, from):]
	if len(unsent) > maxReportDigests {
		r.sent = min(r.sent, max(from+1, unsent[maxReportDigests].Epoch-1))
	}
	f.leader(&meshpb.Report{
		Shard: uint32(f.shard), Session: f.session, After: uint64(from), Through: uint64(r.sent), Oldest: uint64(r.oldest),
		Digests: model.AppendDigests(nil, unsent[:model.DigestsThrough(unsent, r.sent)]...),
		Wake:    int64(status.Wake), Millicores: uint32(status.Millicores), Coverage: status.Coverage, Rested: uint64(status.Rested),
	})
}

func (r *reporter) close(through model.Epoch) {
	if through <= r.through {
		return
	}
	closed := min(int(through-r.through), len(r.marks))
	for i, marks := range r.marks[:closed] {
		if marks != 0 {
			sent := model.CellDigest{Epoch: r.through + 1 + model.Epoch(i), Cell: agreement.SentCell}
			binary.LittleEndian.PutUint64(sent.Digest[:], marks)
			r.open = append(r.open, sent)
		}
	}
	r.marks = slices.Delete(r.marks, 0, closed)
	slices.SortFunc(r.open, model.CompareDigests)
	n := model.DigestsThrough(r.open, through)
	r.shelf.tail = append(r.shelf.tail, r.open[:n]...)
	r.open, r.through = slices.Delete(r.open, 0, n), through
}

// Acknowledged takes the leader's answer to a report.
func (f *Subscriber) Acknowledged(m *meshpb.ReportAck) {
	if m.Session != f.session {
		return
	}
	if m.Again {
		f.env.Log().Error("this copy and another disagree, and no third decides; starting again from a checkpoint", "lane", f.lane, "shard", f.shard)
		f.Begin()
		return
	}
	r := &f.reporter
	r.acked, r.ackedAt = model.Epoch(m.Have), f.env.Uptime()
	if m.Gap {
		r.sent = r.acked
	}
}
