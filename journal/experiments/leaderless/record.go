package main

import (
	"encoding/binary"
	"math/bits"
)

// A frame is a run of records, each of which begins with one of these.
const (
	offerRecord  = iota // an item, for its orderer
	feedRecord          // an ordered item, for its first copy
	twinRecord          // a committed item, for its twin
	relayRecord         // a reply, for a leader to hold
	replyRecord         // a reply, for its agent
	entryRecord         // log, index, commit and items, for a replica
	savedRecord         // log and one replica's receipt
	commitRecord        // log and a majority's receipt
)

// receipt shows that some replicas have synced a log up to an index. It lets an agent check a reply without trusting any clock.
type receipt struct {
	index int
	// seats has a bit for each replica, and sum adds up their tokens.
	seats uint8
	sum   uint64
}

// token is made only by a replica that has synced the entry, and by the check.
func token(log, index, seat int) uint64 { return mix(mix(uint64(log*replicas+seat)) + uint64(index)) }

func (r receipt) votes() int { return bits.OnesCount8(r.seats) }

// proves reports whether the entry was on a majority before this receipt was made.
func (r receipt) proves(log, index int) bool {
	var sum uint64
	for seat := range replicas {
		if r.seats>>seat&1 == 1 {
			sum += token(log, r.index, seat)
		}
	}
	return r.index >= index && r.votes() >= majority && r.sum == sum
}

// stamp is one step of a route: the shard, where its log put the item, and, once someone has waited for it, the receipt.
type stamp struct {
	shard, index int
	receipt      receipt
}

// item is an input, a crossing or a reply.
type item struct {
	// id is 0 if no reply is wanted.
	agent, id, branch int
	route             route
	// trail, up to step, is all that the item rests on.
	step    int
	trail   [3]stamp
	payload []byte
}

func (it *item) last() *stamp { return &it.trail[it.step] }

func appendInts(b []byte, values ...int) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, uint64(v))
	}
	return b
}

func appendBytes(b, data []byte) []byte { return append(appendInts(b, len(data)), data...) }

func (r receipt) append(b []byte) []byte {
	if b = append(b, r.seats); r.seats == 0 {
		return b
	}
	return binary.LittleEndian.AppendUint64(appendInts(b, r.index), r.sum)
}

func (it *item) append(b []byte) []byte {
	b = appendInts(b, it.agent, it.id, it.branch, int(it.route), it.step)
	for _, s := range it.trail[:it.step+1] {
		b = s.receipt.append(appendInts(b, s.shard, s.index))
	}
	return appendBytes(b, it.payload)
}

// reader decodes what this program wrote, and nothing else.
type reader []byte

func (r *reader) take(n int) (b []byte) {
	b, *r = (*r)[:n], (*r)[n:]
	return b
}

func (r *reader) int() int {
	v, n := binary.Uvarint(*r)
	*r = (*r)[n:]
	return int(v)
}

func (r *reader) bytes() []byte { return r.take(r.int()) }

func (r *reader) receipt() (got receipt) {
	if got.seats = r.take(1)[0]; got.seats != 0 {
		got.index, got.sum = r.int(), binary.LittleEndian.Uint64(r.take(8))
	}
	return got
}

func (r *reader) item() item {
	it := item{agent: r.int(), id: r.int(), branch: r.int(), route: route(r.int()), step: r.int()}
	for i := range it.step + 1 {
		it.trail[i] = stamp{r.int(), r.int(), r.receipt()}
	}
	it.payload = r.bytes()
	return it
}
