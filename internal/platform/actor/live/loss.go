package live

import (
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Delays say little about lost packets, since TCP soon repairs most. The kernel counts them exactly.

const (
	lossSampleEvery = 20 * time.Millisecond
	// A sample counts for at most one loss in samplePackets, so that a single burst is not a lossy link.
	samplePackets = 25
	// lossMemory is how many packets a loss is remembered for, and freeLosses of them mean nothing.
	lossMemory = 500
	freeLosses = 2
)

// packets are a connection's counts so far.
type packets struct{ sent, lost uint32 }

type lossMeter struct {
	mu     sync.Mutex
	nextAt time.Duration
	last   packets
	losses float64
}

func (m *lossMeter) note(now packets) {
	m.losses *= 1 - float64(min(now.sent-m.last.sent, samplePackets))/lossMemory
	// The count falls again when a packet turns out to have been only late.
	if m.last.sent = now.sent; int32(now.lost-m.last.lost) > 0 {
		m.last.lost = now.lost
		m.losses++
	}
}

func (m *lossMeter) share() float64 { return max(m.losses-freeLosses, 0) / lossMemory }

func (p *process) Loss(node model.NodeID) float64 {
	to := p.node.peer(node)
	to.mu.Lock()
	l := to.link
	to.mu.Unlock()
	if l == nil {
		return 0
	}
	m := &l.loss
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := p.node.uptime(); now >= m.nextAt {
		m.nextAt = now + lossSampleEvery
		if counts, ok := countPackets(l.socket.Conn); ok {
			m.note(counts)
		}
	}
	return m.share()
}
