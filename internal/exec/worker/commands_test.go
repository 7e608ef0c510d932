package worker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const queuer = "r = book('p/q', 9); spawn(lambda: [run(r, 'x' * 100000, wait = False) for _ in range(%d)] and sleep(1e6), domain = 'quantum')"

// newQueuers starts jobs that each queue commands of 100 KB for a window, and then do something else.
func newQueuers(t *testing.T, memory int64, jobs, commands int, start time.Duration, then string) *bench {
	bodies := make([]string, jobs)
	for i := range bodies {
		bodies[i] = fmt.Sprintf(queuer, commands) + "\n    " + then
	}
	b := newBench(t, memory, bodies...)
	b.PaceCommands()
	b.settle()
	for job := range jobs {
		b.decide(cellOf(job+1), &journalpb.Decision{Kind: &journalpb.Decision_Granted{Granted: &journalpb.Granted{
			Id: 1, Domain: reprisev1.Domain_DOMAIN_QUANTUM, Agent: 4, Start: int64(start), End: int64(start + time.Hour),
		}}})
	}
	return b
}

func (b *bench) markUntil(at time.Duration) {
	for model.Time(b.epoch)*1e7 < model.Time(at) {
		b.mark(false)
	}
}

func TestCommandsLeaveOnlyWhenTheirWindowIsNearAndAFewAtATime(t *testing.T) {
	b := newQueuers(t, 1<<40, 1, 100, 3*time.Second, "pass")
	b.markUntil(2 * time.Second)
	if b.drain(); b.replies > 0 || len(b.Flights(0)) > 0 {
		t.Fatalf("%d commands left over a second early", b.replies)
	}
	b.markUntil(2100 * time.Millisecond)
	if flights := b.Flights(0); len(flights) != 1 || len(flights[0].Commands()) != 20 {
		t.Fatalf("%d flights", len(flights))
	}
	outcome := &model.Item{Flags: model.FlagLast, Reservation: 1, Command: 1}
	b.push(model.Input{Kind: model.KindResults, Cell: cellOf(1), Source: model.SourceOf(4, 1), Body: outcome.Append(nil)})
	if b.drain(); b.replies != 1 {
		t.Errorf("an outcome made room for %d", b.replies)
	}
}

func TestAPartThatIsAlwaysAwayStillHasItsCommandsSent(t *testing.T) {
	b := newQueuers(t, 1<<40, 1, 1, 1500*time.Millisecond, "sleep(0)\n    while True: mix(1, 20000000); sleep(0)")
	b.markUntil(time.Second)
	for looks := 0; looks < 5; {
		if b.Set.Run(sliceFuel); len(b.away) > 0 {
			if looks++; len(b.Flights(0)) == 0 && looks > 1 {
				t.Fatalf("look %d found no command", looks)
			}
			b.finishErrands()
		}
	}
}

func TestASpilledPartsCommandsWaitOnTheDisk(t *testing.T) {
	const jobs = 8
	b := newQueuers(t, 16<<20, jobs, 40, 5*time.Second, "pass")
	b.markUntil(time.Second)
	if spilled := b.settle(); spilled == 0 || len(b.Flights(0)) > 0 {
		t.Fatalf("%d parts are on the disk, and %d flights in memory", spilled, len(b.Flights(0)))
	}
	b.markUntil(4100 * time.Millisecond)
	flights := b.Flights(0)
	if len(flights) != jobs || b.managed.Spilled() == 0 {
		t.Fatalf("%d flights, with %d parts on the disk", len(flights), b.managed.Spilled())
	}
	// Only what is read anew each time is not kept in memory.
	if !slices.ContainsFunc(b.Flights(0), func(f shard.Flight) bool { return f.Commands()[0] != f.Commands()[0] }) { //nolint:staticcheck // Each call reads.
		t.Error("every near flight is kept in memory")
	}
	for _, flight := range flights {
		if first := flight.Commands()[0]; first.Number != 1 || len(first.Payload.GetJson()) < 100000 {
			t.Errorf("a flight begins with command %d, of %d bytes", first.Number, len(first.Payload.GetJson()))
		}
	}
}

func TestAWindowThatMakesNoProgressCostsLittleOfTheLink(t *testing.T) {
	for size, want := range map[int]int{100: 20 * 20, 200 << 10: 20 + 2*19, 4 << 20: 20 + 2} {
		var s commandSender
		var flight cell.Flight
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, size)}}
		for number := range uint64(20) {
			flight.Commands = append(flight.Commands, &meshpb.Output{Reservation: 1, Number: number + 1, Payload: payload})
		}
		sent := 0
		for now := time.Duration(0); now < 10*time.Second; now += 250 * time.Millisecond {
			sent += len(s.look([]shard.Flight{shard.NewFlight(0, flight.Commands)}, now))
		}
		if s.look(nil, 0); sent != want || len(s.windows) > 0 {
			t.Errorf("commands of %d bytes were sent %d times in 10 s, not %d", size, sent, want)
		}
	}
}

func TestManyLargeFlightsLeaveAFewAtATimeAndHoldUpNoOtherJob(t *testing.T) {
	flight := func(job, window, bytes int) shard.Flight {
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, bytes)}}
		return shard.NewFlight(model.Time(window), []*meshpb.Output{{Cell: uint64(cellOf(job)), Reservation: uint64(window), Number: 1, Payload: payload}})
	}
	flights := []shard.Flight{flight(2, 20, 4<<20), flight(1, 30, 100)}
	for window := 5; window > 0; window-- {
		flights = append(flights, flight(1, window, 4<<20))
	}
	var s commandSender
	for _, want := range [][]uint64{{30, 1, 20}, {2, 3}, {4, 5}, nil} {
		var windows []uint64
		for _, command := range s.look(flights, 0) {
			windows = append(windows, command.Reservation)
		}
		if !slices.Equal(windows, want) {
			t.Errorf("a look sends the windows %v, not %v", windows, want)
		}
	}
}
