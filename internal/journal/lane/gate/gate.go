package gate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const (
	// Replies is the channel of a cell's replies. Every other channel is the number of a lane.
	Replies = model.MaxLanes + 1

	// Past maxWaitingBytes of bodies that cannot pass yet, the gate keeps only marks, and asks for each body when its turn comes.
	maxWaitingBytes = 32 << 20
	// Past maxUnstampedBytes on their way to one lane, further crossings to it wait. Each counts crossingBytes besides its body.
	maxUnstampedBytes, crossingBytes = 8 << 20, 64

	usualProgressBytes = 12
)

// Mark stands for a body. Workers may be faulty but are not hostile, so it need not resist forgery.
func Mark(body []byte) uint64 { return xxhash.Sum64(body) }

// Seconded returns the highest number that two of some workers have reached, or 0.
func Seconded[N ~uint64](said []N) N {
	var first, second N
	for _, n := range said {
		first, second = max(first, n), max(second, min(first, n))
	}
	return second
}

// StreamID names outputs that are numbered from 1, and pass in that order.
type StreamID struct {
	Cell    model.CellID
	Channel uint32
}

// Gate matches the outputs of one lane's copies, for one term.
type Gate struct {
	// Check, if set, returns why a crossing's lane would refuse it. The gate asks only about a body that it is about to keep.
	Check func(of StreamID, number uint64, body []byte) error

	term     uint64
	streams  map[StreamID]*stream
	commands Commands
	shards   [model.ShardsPerLane]shard
	// ways are by channel.
	ways [Replies + 1]*way
	// waitingBytes are those of the bodies in streams.
	waitingBytes int
	out          Effects
	// drained is how many crossings last passed together.
	drained int
}

type shard struct {
	delivery delivery
	// news are the streams that the next answer names.
	news []*stream
}

// way holds the crossings that have passed to one lane, and are not stamped yet.
type way struct {
	unstamped []sentCrossing
	stamped   uint64
	bytes     int
	// blocked wait for room, in order.
	blocked []*stream
}

type sentCrossing struct {
	of     *stream
	number uint64
	bytes  int
}

// Effects are the outputs that have passed.
type Effects struct {
	// Crossings are packed inputs.
	Crossings [][]byte
	// Replies are packed too, one in each.
	Replies  [][]byte
	Commands []*meshpb.Command
}

// New returns the gate of a term that begins with the lane's replies delivered through an epoch.
func New(term uint64, delivered model.Epoch) *Gate {
	g := &Gate{term: term, streams: map[StreamID]*stream{}}
	for i := range g.shards {
		g.shards[i].delivery.covered = delivered
	}
	return g
}

// Take counts a worker's word. What it meant for another term counts only for commands. It stops at a crossing that fails the Check.
func (g *Gate) Take(worker model.NodeID, m *meshpb.Vouch, part Part) error {
	if !part.only {
		g.out.Commands = append(g.out.Commands, g.commands.Take(worker, m.Commands)...)
	}
	if !g.Cover(worker, m.Shard, m.Coverage) {
		return nil
	}
	return g.takeRuns(worker, m, part, Replies)
}

// TakeCrossings counts only those, which are the same in every term.
func (g *Gate) TakeCrossings(worker model.NodeID, m *meshpb.Vouch) {
	_ = g.takeRuns(worker, m, Whole, Replies-1) // The copy's own leader tells it of a fault.
}

func (g *Gate) takeRuns(worker model.NodeID, m *meshpb.Vouch, part Part, lastChannel uint32) error {
	for run := range Runs(m) {
		id := run.StreamID
		if id.Cell.Shard() != int(m.Shard) || id.Channel > lastChannel || !part.Has(id.Channel) {
			continue
		}
		s := g.streams[id]
		if s == nil {
			s = newStream(id)
			g.streams[id] = s
		}
		// A copy that began after replies which are still owed cannot tell that none of them is this cell's.
		if id.Channel != Replies || model.Epoch(m.Coverage.After) <= g.shards[m.Shard].delivery.covered {
			g.waitingBytes -= s.raiseFloor(worker, run.Floor)
		}
		s.epoch, s.idle = max(s.epoch, run.Epoch), false
		if err := g.count(worker, s, &run); err != nil {
			return fmt.Errorf("the journal refused a message of %v: %w", id.Cell, err)
		}
	}
	return nil
}

func (g *Gate) count(worker model.NodeID, s *stream, run *Run) error {
	defer g.advance(s)
	for i, mark := range run.Marks {
		number, v := run.First+uint64(i), vote{worker: worker, mark: mark}
		if number <= s.passed {
			continue
		}
		// A second body for one mark would be dropped, so it is not even read. The mark counts as a terse copy's does.
		b := s.ballot(number)
		if i < len(run.Bodies) && !b.votes.haveBody(mark) {
			if v.body = run.Bodies[i]; g.Check != nil && s.Channel != Replies {
				if err := g.Check(s.StreamID, number, v.body); err != nil {
					return err
				}
			}
			v.mark = Mark(v.body)
		}
		if g.waitingBytes += b.cast(v); g.waitingBytes > maxWaitingBytes && i < len(run.Bodies) {
			if g.advance(s); number > s.passed && g.waitingBytes > maxWaitingBytes {
				g.waitingBytes -= b.dropBodies()
			}
		}
	}
	return nil
}

// advance passes all that it can of a stream.
func (g *Gate) advance(s *stream) {
	g.announce(s)
	n := 0
	for ; !s.blocked && n < len(s.ballots) && s.ballots[n].number == s.passed+1; n++ {
		body, agreed := s.ballots[n].votes.outcome()
		if w := g.ways[s.Channel]; agreed && w != nil && w.bytes >= maxUnstampedBytes {
			s.blocked, w.blocked = true, append(w.blocked, s)
		}
		if s.blocked || body == nil {
			break
		}
		if s.passed++; s.Channel == Replies {
			g.out.Replies = append(g.out.Replies, body)
		} else {
			g.passCrossing(s, body)
		}
	}
	if n > 0 {
		g.waitingBytes -= s.drop(n)
	}
}

func (g *Gate) passCrossing(s *stream, body []byte) {
	if g.ways[s.Channel] == nil {
		g.ways[s.Channel] = new(way)
	}
	w, sent := g.ways[s.Channel], sentCrossing{s, s.passed, crossingBytes + len(body)}
	w.unstamped, w.bytes = append(w.unstamped, sent), w.bytes+sent.bytes
	if g.out.Crossings == nil {
		g.out.Crossings = make([][]byte, 0, g.drained)
	}
	g.out.Crossings = append(g.out.Crossings, body)
}

// Drain returns what has passed since the last call.
func (g *Gate) Drain() Effects {
	out := g.out
	if g.out = (Effects{}); len(out.Crossings) > 0 {
		g.drained = len(out.Crossings)
	}
	return out
}

// Stamped says that a lane has saved the first count of the crossings that have passed to it.
func (g *Gate) Stamped(lane model.LaneID, count uint64) {
	w := g.ways[lane]
	if w == nil {
		return
	}
	n := int(max(count, w.stamped) - w.stamped)
	for _, sent := range w.unstamped[:n] {
		w.bytes, sent.of.stamped = w.bytes-sent.bytes, max(sent.of.stamped, sent.number)
		g.announce(sent.of)
	}
	w.unstamped, w.stamped = dropFirst(w.unstamped, n), w.stamped+uint64(n)
	for len(w.blocked) > 0 && w.bytes < maxUnstampedBytes {
		s := w.blocked[0]
		s.blocked, w.blocked = false, w.blocked[1:]
		g.advance(s)
	}
}

func (g *Gate) announce(s *stream) {
	if of := &g.shards[s.Cell.Shard()]; !s.announced {
		s.announced, of.news = true, append(of.news, s)
	}
}

// HasAnswers reports whether Answer has anything for some shard.
func (g *Gate) HasAnswers() bool {
	return slices.ContainsFunc(g.shards[:], func(s shard) bool { return len(s.news) > 0 })
}

// Answer returns what a shard's copies have yet to be told, or nil. If it is lost, their repeats draw it again.
func (g *Gate) Answer(shard int) *meshpb.Passed {
	of := &g.shards[shard]
	if len(of.news) == 0 {
		return nil
	}
	m := &meshpb.Passed{Shard: uint32(shard), Term: g.term, Covered: uint64(of.delivery.covered), Streams: make([]byte, 0, usualProgressBytes*len(of.news))}
	for _, s := range of.news {
		s.announced, m.Streams = false, s.describe().Append(m.Streams)
	}
	clear(of.news)
	of.news = of.news[:0]
	return m
}

// Sweep is called about once a second, with what the journal says. It forgets the streams that no copy need speak of again.
func (g *Gate) Sweep(settled, delivered model.Epoch) {
	g.commands.Sweep()
	maps.DeleteFunc(g.streams, func(id StreamID, s *stream) bool {
		final := settled
		if id.Channel == Replies {
			final = delivered
		}
		over := s.idle && s.epoch <= final
		if s.idle = true; over {
			g.waitingBytes -= s.drop(len(s.ballots))
		}
		return over
	})
}
