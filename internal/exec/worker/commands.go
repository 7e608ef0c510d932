package worker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A window whose first open command has had no outcome for resendAfter is sent resendBytes again, in case they were
	// lost on the way. It is more likely that the device is at work, so a larger command waits longer each time.
	resendAfter = 500 * time.Millisecond
	resendBytes = 256 << 10
	// One look sends about lookBytes of the flights that have over smallFlight. Many short windows can come near at once.
	lookBytes, smallFlight = 8 << 20, 256 << 10
	// lookEvery is the most logical time between two looks at the flights. An idle cluster's marker does not wait for a tick.
	lookEvery = model.Lease / 3
	// markedEvery is the most time between two markers of a lane that is well.
	markedEvery = 500 * time.Millisecond
	// A lane whose marker is silentAfter overdue may be down. No more windows come near once it is silentUntil overdue.
	silentAfter, silentUntil = 50 * time.Millisecond, time.Duration(shard.LookAhead + model.Lease)
)

// commandSender decides when a copy sends its cells' commands.
type commandSender struct {
	windows map[windowKey]*sentCommands
	// markedAt is the time of the latest marker, and lookedAt what that was at the last look.
	markedAt, lookedAt model.Time
	// freshAt is the uptime at which that marker came, and silent says that the next was overdue at the last look.
	freshAt time.Duration
	silent  bool
}

// stranded goes from a copy to the manager, with commands that their lane may be unable to pass on.
type stranded struct{ *meshpb.Vouch }

type windowKey struct{ cell, reservation uint64 }

// sentCommands is what has been sent of one window.
type sentCommands struct {
	// Those from first through last have gone at least once.
	first, last uint64
	// head was the first without an outcome at the last look.
	head     uint64
	resendAt time.Duration
	open     bool
}

func (s *commandSender) due() bool { return s.markedAt-s.lookedAt >= lookEvery }

// lag returns how far the grid has gone on, at least, if the lane has stalled. Its agents hear of new windows all the same.
func (s *commandSender) lag(now time.Duration) time.Duration {
	return max(0, now-s.freshAt-markedEvery)
}

// noteSilence has every window sent again as the lane falls silent, since what went its way just before may be lost.
// A leader that has lost its majority still sends markers, so only committed ones show that the lane is well.
func (s *commandSender) noteSilence(lag, committedLag time.Duration) {
	silent := silentAfter < committedLag && lag < silentUntil
	if silent && !s.silent {
		for _, w := range s.windows {
			w.resendAt = 0
		}
	}
	s.silent = silent
}

// note records that a command is being sent.
func (s *commandSender) note(out *meshpb.Output, now time.Duration) {
	if w := s.of(windowKey{out.Cell, out.Reservation}, out.Number, now); out.Number == w.last+1 {
		w.last++
	}
}

func (s *commandSender) of(key windowKey, head uint64, now time.Duration) *sentCommands {
	if s.windows == nil {
		s.windows = map[windowKey]*sentCommands{}
	}
	if s.windows[key] == nil {
		s.windows[key] = &sentCommands{first: head, last: head - 1, head: head, resendAt: now + resendAfter}
	}
	return s.windows[key]
}

// look returns the commands to send now, and forgets the windows that have none open.
func (s *commandSender) look(flights []shard.Flight, now time.Duration) (outputs []*meshpb.Output) {
	s.lookedAt = s.markedAt
	var large []dueFlight
	for i := range flights {
		f := &flights[i]
		w := s.of(windowKey{uint64(f.Cell), f.Reservation}, f.First, now)
		if w.open = true; f.First != w.head {
			w.head, w.resendAt = f.First, now+resendAfter
		}
		switch fresh := f.First < w.first || f.Last > w.last; {
		case !fresh && now < w.resendAt:
		case f.Bytes <= smallFlight:
			outputs = w.appendDue(outputs, f.Commands(), now)
		default:
			large = append(large, dueFlight{Flight: f, sent: w})
		}
	}
	room := lookBytes
	for _, f := range inTurns(large) {
		if room <= 0 {
			break
		}
		before := len(outputs)
		outputs = f.sent.appendDue(outputs, f.Commands(), now)
		for _, command := range outputs[before:] {
			room -= replies.Size(command)
		}
	}
	maps.DeleteFunc(s.windows, func(_ windowKey, w *sentCommands) bool {
		open := w.open
		w.open = false
		return !open
	})
	return outputs
}

type dueFlight struct {
	*shard.Flight
	sent *sentCommands
	turn int
}

// inTurns puts each job's earliest flight before any job's next.
func inTurns(flights []dueFlight) []dueFlight {
	slices.SortStableFunc(flights, func(a, b dueFlight) int { return cmp.Compare(a.Start, b.Start) })
	turns := map[model.JobID]int{}
	for i, f := range flights {
		flights[i].turn = turns[f.Cell.Job()]
		turns[f.Cell.Job()]++
	}
	slices.SortStableFunc(flights, func(a, b dueFlight) int { return a.turn - b.turn })
	return flights
}

func (w *sentCommands) appendDue(outputs, flight []*meshpb.Output, now time.Duration) []*meshpb.Output {
	if len(flight) == 0 {
		return outputs // The disk is tried again at the next look.
	}
	resending, resent := now >= w.resendAt, 0
	for _, command := range flight {
		switch {
		case command.Number < w.first || command.Number > w.last:
		case resending && resent < resendBytes:
			resent += replies.Size(command)
		default:
			continue
		}
		outputs = append(outputs, command)
	}
	if resending {
		w.resendAt = now + resendAfter*time.Duration(max(1, resent/resendBytes))
	}
	w.first, w.last = min(w.first, w.head), max(w.last, flight[len(flight)-1].Number)
	return outputs
}

// sendCommands waits until the cells have caught up, or it would send commands that have long had their outcomes.
func (c *shardCopy) sendCommands() {
	if c.cells.Complete() < c.subscriber.News.Verified {
		return
	}
	now := c.env.Uptime()
	lag := c.commands.lag(now)
	c.commands.noteSilence(lag, c.commands.lag(now+c.subscriber.Unconfirmed()))
	var certain [][]byte // A relay cannot tell what is committed.
	_, ahead := c.subscriber.Ahead()
	for _, command := range c.commands.look(c.cells.Flights(lag), now) {
		encoded := gate.EncodeCommand(command)
		if c.outputs.commands = append(c.outputs.commands, encoded); c.commands.silent && (ahead == 0 || model.Epoch(command.Epoch) <= c.subscriber.Firm()) {
			certain = append(certain, encoded)
		}
	}
	for _, m := range c.vouches(certain).messages {
		c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain}, stranded{m})
	}
}

// relayStranded uses the control lane's nodes, of which most are up whenever an agent may start a command.
func (m *Manager) relayStranded(commands stranded) {
	for _, node := range m.producer.Topology().Lanes[model.ControlLane].Replicas {
		m.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.PortMain}, commands.Vouch)
	}
}
