package replies

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// KeptBytes bounds a log, and the replies that a copy keeps for the next leader.
	KeptBytes = 32 << 20
	// KeptFor is how long a log keeps a reply, and so how long a listener may be away while its leader stays.
	KeptFor = time.Minute
	// batchBytes closes a batch, and a message. Each batch counts batchOverhead more.
	batchBytes, batchOverhead = 1 << 20, 64
)

// log holds the latest replies that have passed in one term of a lane: those to agents, or those to sessions.
type log struct {
	// batches are numbered from first. No earlier one had a reply after the epoch evicted.
	batches []batch
	first   uint64
	evicted model.Epoch
	bytes   int
	// open have yet to be numbered.
	open []batch
}

type batch struct {
	// agent is the one that the replies are to, or 0.
	agent       model.NodeID
	packed      []byte
	largestBody int
	latest      model.Epoch
	at          time.Duration
}

func (l *log) end() uint64 { return l.first + uint64(len(l.batches)) }

func (l *log) add(agent model.NodeID, packed []byte, reply *Reply, now time.Duration) {
	at := slices.IndexFunc(l.open, func(b batch) bool { return b.agent == agent })
	if at < 0 {
		at, l.open = len(l.open), append(l.open, batch{agent: agent, at: now})
	}
	b := &l.open[at]
	b.largestBody = max(b.largestBody, len(reply.Body))
	// A program may make up any number of agents, which must not lengthen the search above.
	const maxOpen = 64
	if b.packed, b.latest = append(b.packed, packed...), max(b.latest, reply.Epoch); len(b.packed) >= batchBytes || len(l.open) >= maxOpen {
		l.close()
	}
}

func (l *log) close() {
	for _, b := range l.open {
		l.batches, l.bytes = append(l.batches, b), l.bytes+cap(b.packed)+batchOverhead
	}
	clear(l.open)
	l.open = l.open[:0]
}

func (l *log) evict(now time.Duration) {
	for len(l.batches) > 0 && (l.bytes > KeptBytes || now-l.batches[0].at > KeptFor) {
		b := l.batches[0]
		l.first, l.evicted, l.bytes = l.first+1, max(l.evicted, b.latest), l.bytes-cap(b.packed)-batchOverhead
		l.batches[0], l.batches = batch{}, l.batches[1:]
	}
}
