package script

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// lender gives a continuation the answers of the job that it continues. A thread, with its steps, borrows until its first request
// that the old one did not make. No thread borrows for a session that was opened otherwise.
type lender struct {
	record  *record.Record
	entries map[record.Place]*record.Entry
	// oldWorkers and workers are the sessions of the old job and of the continuation.
	oldWorkers, workers workersSessions
	// fatal has the places of the answers that the old script may have failed of.
	fatal map[record.Place]bool

	mu sync.Mutex
	// parted has the threads that borrow no more, and threads the thread of each step's strand.
	parted  map[string]bool
	threads map[string]string
	// changed has the sessions that the old job did not open alike, and busy those that have had a batch which was not borrowed.
	changed, busy map[int64]bool
	// lent has the tags of the batches that were borrowed, and used also of those that were in part.
	lent, used map[int64]bool
}

// newLender reads the old job. own is what the continuation has already.
func newLender(ctx context.Context, api *client.Client, old uint64, own *record.Record) (*lender, error) {
	job, err := api.Job(ctx, old)
	if err != nil {
		return nil, err
	}
	r, err := record.ReadSifted(ctx, api, job, job.EndEpoch, record.NoLine)
	if err != nil {
		return nil, err
	}
	l := lenderOf(r, own.Entries)
	l.doubtCancels(own.Manifest)
	return l, nil
}

// doubtCancels has a changed script run the commands that the old one cancelled. A batch is lent before it shows whether it cancels that too.
func (l *lender) doubtCancels(own *record.Manifest) {
	old := l.record.Manifest
	files := slices.Clone(old.Files)
	for i := range l.record.Entries {
		if module := l.record.Entries[i].Module(); module != nil {
			files = append(files, *module)
		}
	}
	if own.Main == old.Main && slices.Equal(own.Args, old.Args) && !slices.ContainsFunc(own.Files, func(f record.File) bool { return !slices.Contains(files, f) }) {
		return
	}
	for _, e := range l.entries {
		l.fatal[e.Place] = l.fatal[e.Place] || wasCancelled(l.record, e)
	}
}

func lenderOf(r *record.Record, own []record.Entry) *lender {
	old := newPlayback(r.Entries)
	l := &lender{
		record: r, entries: old.entries, oldWorkers: old.workers, workers: workersSessions{}, fatal: fatalAnswers(r),
		parted: map[string]bool{}, threads: map[string]string{},
		changed: map[int64]bool{}, busy: map[int64]bool{}, lent: map[int64]bool{}, used: map[int64]bool{},
	}
	for i := range own {
		e := &own[i]
		l.note(e, e.Borrowed)
		// An entry does not name its step's strand, so that may be any which its own has begun.
		for strand := range l.parted {
			if e.Op == record.OpStep && strings.HasPrefix(strand, e.Strand+"/") {
				l.parted[e.Strand] = true
			}
		}
	}
	return l
}

// ownOps are always carried out by the continuation itself.
var ownOps = map[string]bool{
	record.OpOpen: true, record.OpClose: true, record.OpCancel: true, record.OpStep: true, record.OpEmit: true, record.OpSave: true, record.OpAmend: true,
	record.OpResult: true,
}

func (l *lender) same(e *record.Entry) bool {
	old := l.entries[e.Place]
	return old != nil && l.workers.same(e, old, l.oldWorkers) && !l.changed[e.Session]
}

func (l *lender) thread(strand string) string { return cmp.Or(l.threads[strand], strand) }

// beginStep puts a step's strand in its caller's thread. It may have parted before a resume.
func (l *lender) beginStep(asked *request) {
	thread := l.thread(asked.Strand)
	if l.threads[asked.Name] = thread; l.parted[asked.Name] {
		l.parted[thread] = true
	}
}

func (l *lender) note(e *record.Entry, borrowed bool) {
	if l.workers.note(e); e.Op == record.OpOpen && isWorkers(e) {
		l.changed[e.Tag()] = !slices.Contains(slices.Collect(maps.Values(l.oldWorkers)), e.Hash)
		return
	} else if e.Op == record.OpOpen && !l.same(e) {
		l.changed[e.Tag()] = true
	} else if e.Op == record.OpSubmit && !borrowed {
		l.busy[e.Session] = true
	}
	if borrowed || e.PartlyBorrowed {
		l.used[e.Tag()] = true
	}
	if borrowed {
		l.lent[e.Tag()] = true
	} else if e.Op != record.OpStep && (!l.same(e) || !ownOps[e.Op] && e.Op != record.OpSubmit && !l.fatal[e.Place] && l.entries[e.Place].File == nil) {
		l.parted[l.thread(e.Strand)] = true
	}
}

// lend returns the old entry for a request, and the messages that log its replies. A nil lender lends nothing.
func (l *lender) lend(asked *request) (old *record.Entry, replies []message, lent bool) {
	if l == nil {
		return nil, nil, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	defer func() { l.note(&asked.Entry, lent) }()
	if asked.Op == record.OpStep {
		l.beginStep(asked)
	}
	pollsOwn := asked.Op == record.OpPoll && asked.Job == 0 && (asked.Batch != 0 && !l.lent[asked.Batch] || asked.Batch == 0 && l.busy[asked.Session])
	// The old sender has used numbers that this one would give to new messages.
	if ownOps[asked.Op] || asked.Op == record.OpSend || l.parted[l.thread(asked.Strand)] || !l.same(&asked.Entry) || pollsOwn {
		return nil, nil, false
	}
	old = l.entries[asked.Place]
	if old.File != nil || l.fatal[old.Place] { // The other job still has the file.
		return nil, nil, false
	} else if hasReplies(old) {
		b := newBatch()
		for _, reply := range l.record.Replies[old.Tag()] {
			b.add(reply)
		}
		if !b.complete {
			return nil, nil, false
		}
		replies = givenAgain(asked, asked.Many, b.replies)
	}
	return old, replies, true
}

// lendPart is for a submit that is not lent whole. It takes what the old job finished out of the request, and returns the messages that log those replies.
func (l *lender) lendPart(asked *request) ([]message, error) {
	if l == nil || asked.Op != record.OpSubmit {
		return nil, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.parted[l.thread(asked.Strand)] {
		return nil, nil
	}
	whole := slices.Clone(asked.Many)
	kept, err := salvage(l.record.Replies[asked.Tag()], asked.Many)
	if len(kept) == 0 {
		return nil, err
	}
	asked.PartlyBorrowed, l.used[asked.Tag()] = true, true
	return givenAgain(asked, whole, kept), err
}

// unused counts the old job's results that have not been lent.
func (l *lender) unused() (outcomes uint32) {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for tag, replies := range l.record.Replies {
		for _, text := range replies {
			var r record.Reply
			if !l.used[tag] && json.Unmarshal([]byte(text), &r) == nil && r.Total > 0 && r.Error == "" {
				outcomes++
			}
		}
	}
	return outcomes
}

func givenAgain(asked *request, requests []json.RawMessage, replies []string) (messages []message) {
	for _, request := range requests {
		messages = append(messages, message{Asked: request, tag: asked.Tag()})
	}
	for _, reply := range replies {
		messages = append(messages, message{Session: asked.Session, Key: asked.Key, Borrowed: []byte(reply), tag: asked.Tag()})
	}
	return messages
}
