// Package rehearsal runs programs on this machine as if each had one of its own. Each gets a network namespace and an address,
// and this process carries their packets, with delay, jitter and a cap on each machine's link. It needs no traffic control in the kernel.
package rehearsal

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	// MaxMachines is as many as have an address.
	MaxMachines = 1 << 12
	// longestQueue is what a link holds. It drops what comes beyond that.
	longestQueue = 50 * time.Millisecond
)

// Links are the conditions between any two machines.
type Links struct {
	// Jitter is the most that is added to a round trip at random, half of it each way. No packet overtakes another between the same machines.
	RoundTrip, Jitter time.Duration
	// MbitPerS caps what each machine sends, and what it receives. 0 is no cap.
	MbitPerS float64
}

// Address returns that of a machine, from the range that is reserved for benchmarks. It exists only inside the namespaces.
func Address(machine int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte((machine + 1) >> 8), byte(machine + 1)})
}

// destination returns the machine that a packet is for, or a negative number.
func destination(packet []byte) int {
	if len(packet) < 20 || packet[0]>>4 != 4 || packet[16] != 198 || packet[17] != 18 {
		return -1
	}
	return int(packet[18])<<8 | int(packet[19]) - 1
}

// wire is one direction of a machine's link.
type wire struct{ freeAt time.Duration }

// carry returns when a packet that comes now has passed, unless it is dropped.
func (w *wire) carry(l Links, now time.Duration, bytes int) (passed time.Duration, ok bool) {
	if l.MbitPerS == 0 {
		return now, true
	} else if w.freeAt > now+longestQueue {
		return 0, false
	}
	w.freeAt = max(w.freeAt, now) + time.Duration(float64(bytes)*8e3/l.MbitPerS)
	return w.freeAt, true
}

// outlet is a machine's way into the network.
type outlet struct {
	wire
	// latest has when its last packet reaches each other machine's link.
	latest map[int]time.Duration
}

func (o *outlet) send(l Links, now time.Duration, to, bytes int) (arrives time.Duration, ok bool) {
	if now, ok = o.carry(l, now, bytes); ok {
		o.latest[to] = max(o.latest[to], now+l.RoundTrip/2+rand.N(l.Jitter/2+1))
	}
	return o.latest[to], ok
}

type packet struct {
	data []byte
	due  time.Duration
	// passed says that it has been through its receiver's link.
	passed bool
}

// inlet holds the packets on their way to one machine, by when they are due.
type inlet struct {
	wire
	coming []packet
}

// add reports whether the packet is the next that is due.
func (in *inlet) add(p packet) bool {
	at := len(in.coming)
	for at > 0 && in.coming[at-1].due > p.due {
		at--
	}
	in.coming = slices.Insert(in.coming, at, p)
	return at == 0
}

// take appends the packets that have arrived by now.
func (in *inlet) take(l Links, now time.Duration, arrived [][]byte) [][]byte {
	for len(in.coming) > 0 && in.coming[0].due <= now {
		p := in.coming[0]
		if in.coming[0], in.coming = (packet{}), in.coming[1:]; p.passed {
			arrived = append(arrived, p.data)
		} else if due, ok := in.carry(l, p.due, len(p.data)); ok {
			in.add(packet{p.data, due, true})
		}
	}
	return arrived
}
