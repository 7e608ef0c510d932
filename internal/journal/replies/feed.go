package replies

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A listener that is far behind gets burstMessages at a time, each from up to longestScan batches, and the next when it has answered.
	burstMessages, longestScan = 16, 4096
	// All listeners wait while a burst is made. So it ends after burstBatches of the listener's own, about as many as pass in half a second.
	burstBatches = 1024
	// In each tick, a gateway gets spareBytes of a lane's payloads that nobody listens for there. A flood must not be sent to every node.
	spareBytes = 512 << 10
	// A small payload costs little more than its head, and another's flood must not send its session to the logs.
	smallBody = 256
	// A listener hears from a leader every liveEvery, at every other tick, also if nothing has changed.
	liveEvery = 190 * time.Millisecond
	// A quiet gateway hears from it at every quietTicks, and does not answer.
	quietTicks = 20
)

// feed sends one log to one listener. It repeats nothing because time has passed, which would burden a link that is only slow.
type feed struct {
	listener *listener
	reign    *reign
	// So many batches have been sent, and taken. round counts the returns to a hole.
	sent, taken, round uint64
	// through is the epoch that the listener has confirmed.
	through model.Epoch
	spare   int
	// unsent is about the bytes that have passed since the last message.
	unsent   int
	probedAt time.Duration
	ticks    int
	// awaited says that somebody waits for a reply that has not been sent.
	awaited bool
	// behind says that more is to be sent at the next answer.
	behind bool
}

func (f *feed) log() *log {
	if f.listener.agent() != 0 {
		return &f.reign.toAgents
	}
	return &f.reign.toSessions
}

func (f *feed) tick(env actor.Env) {
	f.spare, f.ticks = spareBytes, f.ticks+1
	if f.listener.quiet {
		// Few enough replies are kept back for one message to bring them, when a client comes.
		if f.ticks%quietTicks == 0 || f.unsent >= spareBytes/2 {
			f.send(env, false)
		}
	} else if f.taken < f.log().end() || f.through < f.reign.Through || env.Uptime()-f.probedAt >= liveEvery {
		f.send(env, true)
	}
}

func (f *feed) send(env actor.Env, probe bool) {
	f.unsent = 0
	for n, left := 1, burstBatches; ; n++ {
		m := f.next(&left)
		done := f.sent == f.log().end()
		if f.awaited, m.Probe = false, done && probe || !done && (n == burstMessages || left == 0); m.Probe {
			f.probedAt = env.Uptime()
		}
		if env.Send(f.listener.addr, m); done || m.Probe {
			f.behind = !done
			return
		}
	}
}

// next counts the batches that it takes off left.
func (f *feed) next(left *int) *meshpb.Replies {
	l, r := f.log(), f.reign
	m := &meshpb.Replies{Lane: uint32(r.Lane), Term: r.Term, From: f.sent, Lacks: uint64(r.Lacks), Ended: uint64(r.Ended), Lanes: uint32(r.Lanes), Round: f.round}
	if f.sent < l.first {
		f.sent, m.Lacks = l.first, max(m.Lacks, uint64(l.evicted))
	}
	for end := min(l.end(), f.sent+longestScan); f.sent < end && len(m.Packed) < batchBytes && *left > 0; f.sent++ {
		b := &l.batches[f.sent-l.first]
		if b.agent != f.listener.agent() {
			continue
		}
		if *left--; m.Packed == nil {
			m.Packed = slices.Clip(f.trim(b))
		} else {
			m.Packed = append(m.Packed, f.trim(b)...)
		}
	}
	if m.To = f.sent; f.sent == l.end() {
		m.Through = uint64(r.Through)
	}
	return m
}

// trim leaves out the payloads that a gateway has no listener for, once it has had its spare bytes.
func (f *feed) trim(b *batch) (packed []byte) {
	if b.agent != 0 {
		return b.packed
	} else if len(b.packed) <= f.spare {
		f.spare -= len(b.packed)
		return b.packed
	} else if b.largestBody <= smallBody {
		return b.packed
	}
	for r := range All(b.packed) {
		if len(r.Body) > smallBody && !f.listener.awaits[model.Mailbox(r.Address)] {
			r.Flags, r.Body = Omitted, nil
		}
		packed = r.Append(packed)
	}
	return packed
}

func (f *feed) confirm(env actor.Env, m *meshpb.RepliesTaken) {
	taken := min(m.Taken, f.log().end())
	f.taken, f.through = max(f.taken, taken), max(f.through, model.Epoch(m.Through))
	// A hole that was met before the last return to one proves nothing.
	if m.Hole && m.Round == f.round {
		f.sent, f.taken, f.round, f.behind = taken, taken, f.round+1, true
	}
	if f.behind {
		f.send(env, true)
	}
}
