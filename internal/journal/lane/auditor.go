package lane

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

const (
	// A copy can show that it was right in an epoch until provableEpochs after that is chained. An inquest
	// is announced until inquestEpochs after, so that a leader which stops during an appeal has a successor.
	provableEpochs, inquestEpochs = 1000, 6000
	// The lane waits for the disk while it reads its log back, so one reader gets only so much at each tick, in steps of recallStep entries.
	recallBytes, recallEntries, recallStep = 16 << 20, 4096, 32
	// closeAuditsEvery, the leader journals how far its audits have come.
	closeAuditsEvery = time.Second
)

// auditor is the leader's part in checks. All that it has yet to audit is in the log, where the next leader finds it.
type auditor struct {
	saved recentMarks
	// The entries from first up to unread have receipts of earlier terms, or that found no room, and are yet to be read.
	first, unread uint64
	inquests      []*inquest
	closeAt       time.Duration
}

// inquest is the audit of the stamps of some unbalanced epochs.
type inquest struct {
	from, through model.Epoch
	// The entries before unread may have more of them, unless it is 0.
	unread uint64
	closed bool
}

func (a *auditor) inherit(audits ledger.Audits) {
	if audits.Open() {
		a.first, a.unread = audits.First, audits.Last+1
	}
}

// putOff leaves the receipts of the latest entry to be read from the log.
func (a *auditor) putOff(index uint64) {
	if a.unread == 0 {
		a.first = index
	}
	a.unread = index + 1
}

// announceInquests repeats itself, in case a message is lost or a lane changes its leader.
func (c *controlDuties) announceInquests() {
	if !c.checksSends() || c.env.Uptime() < c.chain.inquestAt {
		return
	}
	c.chain.inquestAt = c.env.Uptime() + askAgainAfter
	// A lane remembers only so many as closed.
	for _, d := range c.chain.divergences[max(0, len(c.chain.divergences)-ledger.KeptInquests):] {
		if !d.Unbalanced || model.Epoch(d.ThroughEpoch)+inquestEpochs < c.chain.epoch {
			continue
		}
		for lane := range c.topology.Lanes {
			c.toReplicasOf(model.LaneID(lane), &meshpb.Inquest{FromEpoch: d.FromEpoch, ThroughEpoch: d.ThroughEpoch})
		}
	}
}

// openInquest holds none twice, since the copies that vouched for the right stamps may be gone by then.
func (l *leader) openInquest(from, through model.Epoch) {
	a := &l.auditor
	if l.checksSends() && !l.ledger.Audits.Closed(through) && !slices.ContainsFunc(a.inquests, func(q *inquest) bool { return q.through == through }) {
		a.inquests = append(a.inquests, &inquest{from: from, through: through, unread: l.ledger.Index + 1})
	}
}

// reviewAudits is called at each tick.
func (l *leader) reviewAudits() {
	a := &l.auditor
	if !l.checks.crowded() {
		a.unread = l.readBack(a.first, a.unread, func(index uint64, in *model.Input) bool {
			l.enterSaved(index, in)
			return true
		})
	}
	a.inquests = slices.DeleteFunc(a.inquests, func(q *inquest) bool { return l.ledger.Audits.Closed(q.through) })
	if at := slices.IndexFunc(a.inquests, func(q *inquest) bool { return q.unread != 0 }); at >= 0 {
		l.recallStamps(a.inquests[at])
	}
	l.recallSums()
	// An inquest is closed as soon as it can be, since no copy may remember its epochs when the next leader holds it again.
	if now := l.env.Uptime(); (now >= a.closeAt || len(a.inquests) > 0) && len(l.checks.found) == 0 && l.checks.finding == nil && l.raft.Writable() {
		a.closeAt = now + closeAuditsEvery
		l.closeAudits()
	}
}

func (l *leader) recallStamps(q *inquest) {
	q.unread = l.readBack(1, q.unread, func(_ uint64, in *model.Input) bool {
		if in.Kind == model.KindCrossing && q.from <= in.Epoch && in.Epoch <= q.through {
			l.enter(receipt{
				mark: l.checks.marker.Crossing(in), cell: model.CellID(in.Source), to: in.Cell, epoch: in.Epoch, kind: journalpb.WrongSend_KIND_CROSSING,
			})
		}
		return !beginsBefore(in, q.from)
	})
}

// beginsBefore reports whether an input is a seal or marker before which no entry says anything of that epoch.
func beginsBefore(in *model.Input, epoch model.Epoch) bool {
	return (in.Kind == model.KindSeal || in.Kind == model.KindMarker) && in.Epoch < epoch
}

// readBack visits the inputs of some entries before unread, and says what is unread then. That is 0 once it has
// read first, or visit has wanted no earlier entries, or the log has none. It tries a damaged entry again, after its repair.
func (l *Lane) readBack(first, unread uint64, visit func(index uint64, in *model.Input) (more bool)) uint64 {
	if unread == 0 {
		return 0
	}
	first = max(first, l.Log.Snapshot(l.ID).Index+1)
	for read, more := 0, true; more && unread > first; {
		if read >= recallBytes {
			return unread
		}
		from := unread - min(recallStep, unread-first)
		var entries []wal.Entry
		for next := from; next < unread; next = from + uint64(len(entries)) {
			some, err := l.Log.Entries(l.ID, next, unread, recallBytes)
			if err != nil || len(some) == 0 {
				return unread
			}
			entries = append(entries, some...)
		}
		for _, e := range entries {
			for in := range model.Inputs(e.Data) {
				more = visit(e.Index, in) && more
			}
			read += max(len(e.Data), recallBytes/recallEntries)
		}
		unread = from
	}
	return 0
}

// closeAudits may be called only while all that has been found is saved.
func (l *leader) closeAudits() {
	done, stamps := &journalpb.Audits{BeforeIndex: l.ledger.Index + 1}, false
	for _, d := range l.checks.dockets {
		for _, receipts := range [][]receipt{d.asked, d.waiting} {
			for _, r := range receipts {
				if stamps = stamps || r.kind == journalpb.WrongSend_KIND_CROSSING; r.index != 0 {
					done.BeforeIndex = min(done.BeforeIndex, r.index)
				}
			}
		}
	}
	if books := &l.ledger.Audits; l.auditor.unread != 0 || !books.Open() || done.BeforeIndex <= books.First {
		done.BeforeIndex = 0
	}
	for _, q := range l.auditor.inquests {
		if q.unread == 0 && !stamps && !q.closed {
			q.closed, done.Inquests = true, append(done.Inquests, uint64(q.through))
		}
	}
	if done.BeforeIndex != 0 || len(done.Inquests) > 0 {
		l.record(model.KindAudits, done)
	}
}
