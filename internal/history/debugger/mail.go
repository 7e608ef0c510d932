package debugger

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/replay"
)

// The log has no record of what one call or answer holds, only of the crossing that took it to another job.
// So a replay lists them. Processes share a link, so their order does not count.

// maxLetters bounds those of one run that are compared.
const maxLetters = maxUnmatchedBytes / entryBytes

type sentLetter struct {
	print [sha256.Size]byte
	at    cell.Place
}

// mailWatcher lists the calls and answers of one part.
type mailWatcher struct {
	id    model.CellID
	count *atomic.Int64
	sent  []sentLetter
	// crossings holds the letters of the open epoch, by destination and number.
	crossings map[[2]uint64][][sha256.Size]byte
}

func (*mailWatcher) Input(*model.Input)    {}
func (*mailWatcher) Waking(model.Time)     {}
func (*mailWatcher) Output(*meshpb.Output) {}

func (w *mailWatcher) Crossing(in *model.Input, _ bool) {
	if in.Cell == model.Grid || in.Cell.Job() == w.id.Job() {
		return
	}
	name := [2]uint64{uint64(in.Cell), in.Seq}
	for l := range cell.Letters(in.Body) {
		if w.count.Add(1) <= maxLetters {
			w.crossings[name] = append(w.crossings[name], sha256.Sum256(append(fmt.Appendf(nil, "%d %d ", l.Kind, l.Tag), l.Content...)))
		}
	}
}

func (w *mailWatcher) Block(digest model.CellDigest, records []byte) {
	if len(w.crossings) == 0 {
		return
	}
	for index, packed := range slices.Collect(record.All(records)) {
		if packed.Kind() != record.KindSent {
			continue
		}
		r, _ := packed.Decode() // The cell has just written it.
		for _, print := range w.crossings[[2]uint64{r.GetSent().GetCell(), r.GetSent().Number}] {
			w.sent = append(w.sent, sentLetter{print, cell.Place{Epoch: digest.Epoch, Index: index}})
		}
	}
	clear(w.crossings)
}

// mailOf returns a watcher for each part, and reports whether they hold all.
func (s *Session) mailOf(ctx context.Context, job *reprisev1.Job) (parts []*mailWatcher, whole bool, err error) {
	if len(job.Spec.GetLinks()) == 0 && job.Spec.GetServes() == "" {
		return nil, true, nil
	}
	var count atomic.Int64
	report, err := replay.Job(ctx, s.src, job, replay.JobOptions{Watch: func(id model.CellID) replay.Watcher {
		parts = append(parts, &mailWatcher{id: id, count: &count, crossings: map[[2]uint64][][sha256.Size]byte{}})
		return parts[len(parts)-1]
	}})
	if err == nil && report.Divergence != nil {
		err = replay.DivergedError{Divergence: report.Divergence}
	}
	return parts, count.Load() <= maxLetters, err
}

// compareMail adds a difference for each part that sent other jobs something which its partner never will. It reports whether it saw all.
func (s *Session) compareMail(ctx context.Context, c *comparer, jobs [2]*reprisev1.Job, over [2]bool, kinds []string) (whole bool, err error) {
	if len(kinds) > 0 && !slices.Contains(kinds, "sent") {
		return true, nil
	}
	var mail [2][]*mailWatcher
	var all [2]bool
	for run, job := range jobs {
		if mail[run], all[run], err = s.mailOf(ctx, job); err != nil {
			return false, err
		}
	}
	for run := range jobs {
		if !over[1-run] || !all[1-run] {
			continue
		}
		for part, w := range mail[run] {
			var others []sentLetter
			if part < len(mail[1-run]) {
				others = mail[1-run][part].sent
			}
			if i := firstUnmatched(w.sent, others); i >= 0 {
				t := thread{kind: "calls", part: part}
				c.threads[t] = cmp.Or(c.threads[t], &pairing{matched: uint64(i), differing: new([2]*entry)})
				c.threads[t].differing[run] = &entry{spot: spot{job: jobs[run], cell: w.id, Place: w.sent[i].at}, thread: t, position: uint64(i)}
			}
		}
	}
	return all[0] && all[1], nil
}

func firstUnmatched(letters, others []sentLetter) int {
	left := map[[sha256.Size]byte]int{}
	for _, l := range others {
		left[l.print]++
	}
	return slices.IndexFunc(letters, func(l sentLetter) bool {
		left[l.print]--
		return left[l.print] < 0
	})
}
