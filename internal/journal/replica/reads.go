package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	readRetry   = 100 * time.Millisecond
	readTimeout = 5 * time.Second
)

// reads holds the unanswered calls of ReadIndex. One round with the leader serves all that came before it.
type reads struct {
	waiting []read // oldest first
	round   uint64 // the latest asked
	askAt   time.Duration
}

type read struct {
	token   uint64
	round   uint64 // the first that can answer it
	expires time.Duration
	index   uint64 // 0 until a round has
}

// ReadIndex asks for a call of Machine.Readable, once this replica has applied all that is
// committed now. It works on any replica. After five seconds without a leader it is dropped.
func (g *Group) ReadIndex(token uint64) {
	g.reads.waiting = append(g.reads.waiting, read{token: token, round: g.reads.round + 1, expires: g.env.Uptime() + readTimeout})
	g.reads.askAt = 0
	g.wakeBy(g.now) // in case the machine asks late in a Flush
}

// askAgain is for a new leader, whose log may never reach an index that the old one gave.
func (r *reads) askAgain() {
	r.askAt = 0
	for i := range r.waiting {
		r.waiting[i].index, r.waiting[i].round = 0, r.round+1
	}
}

func (g *Group) askReads() {
	r := &g.reads
	r.waiting = slices.DeleteFunc(r.waiting, func(w read) bool { return w.expires < g.now })
	if len(r.waiting) == 0 || r.waiting[len(r.waiting)-1].index != 0 || !g.reached(r.askAt) {
		return
	}
	if g.guard.proven && g.leader != 0 && (g.leader != g.self || g.lead.established) {
		r.round++
		r.askAt = g.now + readRetry
		g.node.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, g.run), r.round))
	}
	g.wakeBy(g.now + readRetry)
}

func (g *Group) confirmReads(state raft.ReadState) {
	if len(state.RequestCtx) != 16 || binary.LittleEndian.Uint64(state.RequestCtx) != g.run {
		return
	}
	round := binary.LittleEndian.Uint64(state.RequestCtx[8:])
	for i, w := range g.reads.waiting {
		if w.index == 0 && w.round <= round {
			g.reads.waiting[i].index = g.readIndex(state.Index)
		}
	}
}

func (g *Group) answerReads() {
	r := &g.reads
	for len(r.waiting) > 0 && r.waiting[0].index != 0 && r.waiting[0].index <= g.applied {
		w := r.waiting[0]
		r.waiting = r.waiting[1:]
		g.machine.Readable(w.token, w.index)
	}
}
