package agent

import (
	"math/bits"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// A result of largeBytes waits for its turn here, where other jobs' small ones can pass it. In a lane's stream they could not.
	largeBytes = 32 << 10
	// Between leastFlying and mostFlying bytes of them are on their way to one lane: as many as delay it by at most queueTarget.
	leastFlying = 2 << 20
	mostFlying  = 32 << 20
	queueTarget = 10 * time.Millisecond
	// The quickest acknowledgement stands for an empty queue, for one to two quickestLasts.
	quickestLasts = time.Minute
	// A job with jobWaitingBytes in line starts no more commands.
	jobWaitingBytes = 16 << 20
)

// line holds a job's inputs from its first large one that could not go at once. They keep their order.
type line struct {
	job    model.JobID
	inputs []waitingInput
	bytes  int
}

type waitingInput struct {
	model.Input
	contents offered
}

// bulkLimit bounds the large results that are on their way to one lane. Their delay shows a queue at any
// stage up to the commit, be it this node's link, the leader's or a disk.
type bulkLimit struct {
	// extra is how far the limit is above leastFlying.
	flying, extra int
	// quickest has, for this period and the last, the least delay of each power of two in size.
	quickest [2][bits.UintSize]time.Duration
	period   time.Duration
}

func (b *bulkLimit) open() bool { return b.flying < leastFlying+b.extra }

func (b *bulkLimit) saved(size int, delay, now time.Duration) {
	if period := now / quickestLasts; period != b.period {
		b.quickest, b.period = [2][bits.UintSize]time.Duration{1: b.quickest[0]}, period
	}
	class, quickest := bits.Len(uint(size)), max(delay, 1)
	if known := &b.quickest[0][class]; *known == 0 || quickest < *known {
		*known = quickest
	}
	for i := range b.quickest {
		if known := b.quickest[i][class]; known != 0 {
			quickest = min(quickest, known)
		}
	}
	if delay > quickest+queueTarget {
		b.extra = max(0, b.extra-size/2)
	} else if !b.open() {
		b.extra = min(mostFlying-leastFlying, b.extra+size/4)
	}
	b.flying -= size
}

func (o *outbox) mayGo(in *model.Input, contents offered) bool {
	return contents.bulk == 0 || o.stream(in.Cell.Lane()).bulk.open()
}

// offerInTurn offers a job's input now, unless it or an earlier one must wait.
func (o *outbox) offerInTurn(in model.Input, contents offered) {
	l := o.lineOf[in.Cell.Job()]
	if l == nil && o.mayGo(&in, contents) {
		o.add(in, contents)
		return
	}
	if l == nil {
		l = &line{job: in.Cell.Job()}
		o.lines, o.lineOf[l.job] = append(o.lines, l), l
	}
	in.Body = slices.Clone(in.Body)
	l.inputs, l.bytes, o.waitingBytes = append(l.inputs, waitingInput{in, contents}), l.bytes+len(in.Body), o.waitingBytes+len(in.Body)
}

// moveLines offers what there is room for. Jobs take turns, with one large input each.
func (o *outbox) moveLines() {
	for at := 0; at < len(o.lines); {
		l, moved := o.lines[at], 0
		for ; moved < len(l.inputs); moved++ {
			next := l.inputs[moved]
			if !o.mayGo(&next.Input, next.contents) || moved > 0 && next.contents.bulk > 0 {
				break
			}
			o.add(next.Input, next.contents)
			l.bytes, o.waitingBytes = l.bytes-len(next.Body), o.waitingBytes-len(next.Body)
		}
		if moved == 0 {
			at++
			continue
		}
		clear(l.inputs[:moved])
		l.inputs, o.lines, o.deferred = l.inputs[moved:], slices.Delete(o.lines, at, at+1), true
		if len(l.inputs) > 0 {
			o.lines = append(o.lines, l)
		} else {
			delete(o.lineOf, l.job)
		}
	}
}

// unsavedBytes counts all that the agent holds for the journal.
func (o *outbox) unsavedBytes() int { return o.producer.Buffered() + o.waitingBytes }

// backedUp reports whether a window's job has enough in line for now.
func (o *outbox) backedUp(w *window) bool {
	l := o.lineOf[w.Cell.Job()]
	return l != nil && l.bytes >= jobWaitingBytes
}
