package script

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// An answer over maxInlineBytes is stored as a file. One over maxAnswerBytes is refused, since it is held in memory.
	maxInlineBytes, maxAnswerBytes = 128 << 10, 64 << 20
	// Each poll is logged, so one that repeats a fruitless one waits this long for news.
	pollGap = 20 * time.Millisecond
	// A thread waits this long for another to claim the recorded commands that it asks for, beyond twice the time that the other took to reach them.
	claimPatience, claimPoll = time.Minute, 10 * time.Millisecond
	// After so long a rest, a round trip before the next command costs little.
	longRest = 50 * time.Millisecond
	// After so many beats without the cluster, the job is about to read as interrupted.
	doubtfulBeats = 3
	// sharedMark is in the name of a strand that several threads or processes may run, and that has one answer for all.
	sharedMark = "/shared:"
)

// progress answers a poll.
type progress struct {
	Replies  int  `json:"replies"`
	Complete bool `json:"complete"`
	// New and Ended are for a batch of another job: the replies that the script lacks, and that job if it has ended.
	New   []string        `json:"new,omitempty"`
	Ended json.RawMessage `json:"ended,omitempty"`
}

// actor carries out the requests that a record lacks, and logs each with its answer.
type actor struct {
	link     *link
	batches  *batches
	playback *playback
	outside  *outside
	lender   *lender
	options  Options
	// helps is set for a helper, whose entries must have all that another job needs to repeat them.
	helps bool
	// polled has the time of each batch's last fruitless poll.
	polled sync.Map
	// shared has this incarnation's answers in shared strands, by place.
	shared  sync.Map
	sharing singleflight.Group
}

func newActor(ctx context.Context, l *link, h *host) (a *actor, err error) {
	a = &actor{link: l, batches: h.batches, playback: h.playback, outside: &outside{link: l, scratch: h.options.Hosted.Folder}, options: h.options}
	a.outside.setBack = !slices.Contains([]reprisev1.Setback{reprisev1.Setback_SETBACK_UNSPECIFIED, reprisev1.Setback_SETBACK_CLEARED}, h.record.Job.GetSetback())
	a.outside.connections, err = newConnections(ctx, l.api, h.record)
	if old := h.record.Manifest.Continues; old != 0 && err == nil {
		a.lender, err = newLender(ctx, l.api, old, h.record)
	}
	return a, err
}

func (a *actor) act(ctx context.Context, asked *request) ([]byte, error) {
	if !strings.Contains(asked.Strand, sharedMark) {
		return a.actOnce(ctx, asked)
	}
	key := fmt.Sprint(asked.Place, asked.Hash)
	answer, err, _ := a.sharing.Do(key, func() (any, error) {
		if answer, given := a.shared.Load(key); given {
			return answer, nil
		}
		answer, err := a.actOnce(ctx, asked)
		if err == nil {
			a.shared.Store(key, answer)
		}
		return answer, err
	})
	return answer.([]byte), err
}

// actOnce sends a request's effects with its entry, so that the job takes both or neither.
func (a *actor) actOnce(ctx context.Context, asked *request) (answer []byte, err error) {
	if a.link.unsavedBeats.Load() >= doubtfulBeats { // Another start may have the job by now, so this script must not go on writing.
		if _, err := a.link.confirm(ctx, message{}); err != nil {
			return nil, err
		}
	}
	entry := &asked.Entry
	old, effects, lent := a.lender.lend(asked)
	switch entry.Borrowed = lent; {
	case lent:
		a.takeBorrowed(asked, effects)
		answer, err = a.lender.record.AnswerOf(ctx, old)
	case asked.onlyLooks():
		return nil, nil
	default:
		answer, effects, err = a.carryOut(ctx, asked)
	}
	if err != nil {
		return nil, err
	}
	err = a.store(ctx, asked, answer)
	if refused := RefusalOf(err); refused != nil {
		answer, err = refusal(refused.Code(), "%s", refused.Message()), nil
		entry.Answer, entry.AnswerFile, entry.File = string(answer), nil, nil
	} else if err != nil {
		return nil, err
	}
	if len(effects) == 0 {
		effects = []message{{}}
	}
	last := &effects[len(effects)-1]
	last.Log = append(last.Log, [2]any{record.EntryName, entry})
	a.link.post(effects...)
	a.playback.weight.Add(entry.Weight())
	isFurther := entry.Strand != record.KeptStrand && entry.Strand != executedStrand && a.playback.entries[entry.Place] == nil
	if a.options.Hosted.Progress != nil && isFurther { // A script that only crashes must come to fail.
		a.options.Hosted.Progress()
	}
	if entry.Output() != nil { // The job has an output only once its log names it.
		_, err = a.link.confirm(ctx, message{})
	}
	return answer, err
}

// store gives an entry its answer, and the job the files that the entry names.
func (a *actor) store(ctx context.Context, asked *request, answer []byte) error {
	var contents []*client.Content
	if asked.content != nil {
		contents = append(contents, asked.content)
	}
	switch {
	case len(answer) > maxAnswerBytes:
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the answer is over the %d MiB that a script's record takes; ask for less", maxAnswerBytes>>20))
	case len(answer) > maxInlineBytes:
		content, err := client.NewContent("the answer", bytes.NewReader(answer), int64(len(answer)))
		if err != nil {
			return err
		}
		asked.AnswerFile, contents = &record.File{SHA256: content.SHA256(), Size: content.Size()}, append(contents, content)
	default:
		asked.Answer = string(answer)
	}
	if contents == nil {
		return nil
	}
	return a.options.upload(ctx, a.link.api, a.link.job, contents...)
}

func (a *actor) takeBorrowed(asked *request, replies []message) {
	if len(replies) > 0 {
		a.batches.open(asked.Tag())
	}
	for _, m := range replies {
		if m.Borrowed != nil {
			a.batches.add(asked.Tag(), string(m.Borrowed))
		}
	}
}

func (a *actor) carryOut(ctx context.Context, asked *request) (answer []byte, effects []message, err error) {
	switch asked.Op {
	case record.OpOpen:
		effects = []message{{Open: asked.Body, Session: asked.Tag()}}
	case record.OpHold, record.OpSubmit:
		// The job holds commands back after an outage, but cannot yet tell one from the first messages that follow it.
		if a.batches.rested(longRest) {
			if _, err := a.link.confirm(ctx, message{}); err != nil {
				return nil, nil, err
			}
		}
		return a.submit(ctx, asked)
	case record.OpCancel:
		effects = a.cancel(asked)
	case record.OpClose:
		effects = []message{{Session: asked.Session, Key: asked.Key, Request: []byte(`{"close":"closed"}`)}}
	case record.OpEmit:
		if effects = []message{logged(asked.Name, asked.Body)}; a.helps {
			answer = encode(Emitted{asked.Name, asked.Body})
		}
	case record.OpSave, record.OpModule:
	case record.OpStep, record.OpOrder, record.OpResult:
		answer = asked.Body
	case record.OpNow:
		answer = encode(float64(time.Now().UnixMicro()) / 1e6)
	case record.OpSleep:
		rest, cancel := asked.within(ctx, 0)
		defer cancel()
		<-rest.Done()
		err = ctx.Err()
	case record.OpPoll:
		answer, err = a.poll(ctx, asked)
	default:
		answer, err = a.outside.answer(ctx, asked)
	}
	return answer, effects, err
}

// onlyLooks reports whether the script will work the answer out itself if there is none, and then ask again with it.
func (r *request) onlyLooks() bool {
	return (r.Op == record.OpStep || r.Op == record.OpOrder) && r.Body == nil
}

// within returns a context that ends at the request's timeout, but not before the least time.
func (r *request) within(ctx context.Context, least time.Duration) (context.Context, context.CancelFunc) {
	if r.Timeout == nil {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, max(least, time.Duration(min(*r.Timeout, forever.Seconds())*float64(time.Second))))
}

func (a *actor) submit(ctx context.Context, asked *request) (answer []byte, effects []message, err error) {
	for began, noted := time.Now(), false; ctx.Err() == nil; time.Sleep(claimPoll) {
		other := a.playback.paidElsewhere(&asked.Entry)
		if other == nil {
			break
		}
		if !noted && time.Since(began) > claimPatience {
			noted = true
			a.options.note("The command at %s waits until another thread has come to its own, equal one at %s.", asked.Line, other.Line)
		}
		if time.Since(began) > claimPatience+2*other.Elapsed {
			return nil, nil, &Difference{&asked.Entry, other}
		}
	}
	if effects, err = a.lender.lendPart(asked); err != nil {
		return nil, nil, err
	}
	for _, part := range asked.Many {
		effects = append(effects, message{Session: asked.Session, Key: asked.Key, Request: part, tag: asked.Tag()})
		if asked.Op == record.OpSubmit {
			asked.Bytes += requestOverhead + len(part)
		}
	}
	return nil, effects, a.batches.admit(ctx, &asked.Entry)
}

func (a *actor) cancel(asked *request) (effects []message) {
	for _, tag := range a.batches.meantBy(asked) {
		if b, _ := a.batches.get(tag); !b.complete && b.session != 0 {
			effects = append(effects, message{Session: b.session, Key: b.key, Request: []byte(`{"cancel":true}`), tag: tag})
		}
	}
	return effects
}

func (a *actor) poll(ctx context.Context, asked *request) ([]byte, error) {
	if asked.Job != 0 {
		return a.outside.answer(ctx, asked)
	}
	var least time.Duration
	if last, repeats := a.polled.LoadAndDelete(asked.Batch); repeats {
		least = pollGap - time.Since(last.(time.Time))
	}
	patience, cancel := asked.within(ctx, least)
	defer cancel()
	complete := a.batches.await(patience, asked)
	b, _ := a.batches.get(asked.Batch)
	if complete = complete || b.complete; !complete {
		a.polled.Store(asked.Batch, time.Now())
	}
	return encode(progress{Replies: len(b.replies), Complete: complete}), ctx.Err()
}
