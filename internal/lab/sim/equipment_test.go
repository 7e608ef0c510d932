package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

var equipmentSeeds = flag.Int("equipment.seeds", 2, "how many runs of ten faults to give equipment that runs on")

// fickleJob sends commands ahead, and gives up some windows while they run.
var fickleJob = compiled("fickle.star", []byte(`
def outcome():
    while True:
        m = recv()
        if m.kind in ("result", "timeout"):
            return m

def operate(args):
    n, until = args["seed"], now() + args["seconds"]
    while now() < until:
        window, n = book("p0/q1", 1 + n % 3), (n * 75 + 74) % 65537
        count = (1, 4, 12)[n // 3 % 3] if window.ok else 0
        for i in range(count):
            run(window, "short", wait = False, once = True)
        if window.ok and n // 9 % 3 == 0:
            sleep(max(window.start - now(), 0) + 0.15)
            emit("released", "%d %d" % (job(), window.id))
            release(window)
        for i in range(count):
            m = outcome()
            if not m.error:
                emit("result", m.value)
        release(window)
        sleep(0.05)

def main(args):
    spawn(operate, args, domain = "quantum", watch = True)
    recv(kind = "exit")
`))

const (
	// Equipment goes on for runsOnFor after it is told to stop. No call takes as long as its provider states.
	runsOnFor, statedStop = 400 * time.Millisecond, time.Second
	longestList           = 4
)

// spell is one call to the equipment, as that records it.
type spell struct {
	commands   []*agent.Command
	start, end time.Duration
	// endsAt is its end by the agent's clock. inTime says that it was not stopped, and that its process outlived it.
	endsAt model.Time
	inTime bool
}

// rig is a driver whose commands all go to one piece of equipment, which takes lists and runs on.
type rig struct {
	*driver
	record *[]*spell
	// hasty stands for a bug that calls a device idle once it is told to stop.
	hasty bool

	waiting *agent.Command
	// latest is its own last call, and unanswered says that the agent still wants the results.
	latest     *spell
	unanswered bool
}

func (r *rig) Start(_ model.Time, command *agent.Command) { r.waiting = command }

func (r *rig) Release(now model.Time, window *agent.Window) {
	r.driver.Release(now, window)
	if r.waiting != nil && r.waiting.Window == window {
		r.waiting = nil
	}
	if s := r.latest; r.unanswered && s.commands[0].Window == window && now < s.endsAt {
		s.end, s.inTime, r.unanswered = r.world.net.Now()+runsOnFor, false, false
	}
}

func (r *rig) isBusy() bool {
	return r.latest != nil && r.world.net.Now() < r.latest.end && (r.unanswered || !r.hasty)
}

func (r *rig) Occupied(device int) bool {
	return r.isBusy() && r.latest.commands[0].Window.Device == device
}

func (r *rig) Outstays(device int) *agent.Window {
	if !r.Occupied(device) || r.unanswered {
		return nil
	}
	return r.latest.commands[0].Window
}

func (r *rig) Poll(now model.Time, report agent.Reporter) agent.Progress {
	if s := r.latest; r.unanswered && now >= s.endsAt {
		r.unanswered = false
		for i, c := range s.commands {
			report.Answer(c, &agent.Result{At: s.endsAt, Flags: model.FlagLast | model.FlagJSON, Payload: []byte(resultOf(c)), GoesOn: i+1 < len(s.commands)})
		}
	}
	if c := r.waiting; c != nil && !r.isBusy() && c.MayStart(now) {
		r.begin(now, c, report.(agent.Joiner))
	}
	progress := r.driver.Poll(now, report)
	progress.WakeBy(now + pollEvery)
	return progress
}

func (r *rig) begin(now model.Time, first *agent.Command, joiner agent.Joiner) {
	length := time.Duration(r.rand.Int64N(int64(runsOnFor)))
	s := &spell{commands: []*agent.Command{first}, start: r.world.net.Now(), end: r.world.net.Now() + length, endsAt: now + model.Time(length)}
	if next := joiner.Waiting(first, r.rand.IntN(longestList)); joiner.Join(first, len(next)) {
		s.commands = append(s.commands, next...)
	}
	for _, c := range s.commands {
		r.world.noteStarted(now, c) // None twice, and each inside its window.
	}
	s.inTime, r.waiting, r.latest, r.unanswered, *r.record = s.endsAt < first.Window.End, nil, s, true, append(*r.record, s)
}

func resultOf(c *agent.Command) string {
	return strconv.Quote(fmt.Sprint(c.Window.Cell.Job(), " ", c.Window.Reservation, " ", c.Number))
}

// runEquipment returns the harms that the equipment's record shows after ten faults, and how many calls it has had.
func runEquipment(t *testing.T, seed uint64, hasty bool) (harms []string, calls int) {
	const faults, every = 10, 7 * time.Second
	w, random := cast(0, nil), rand.New(rand.NewPCG(seed, 0))
	var record []*spell
	w.rivalled, w.linger = true, 30*time.Second
	w.equip, w.stopsWithin = func(d *driver) agent.Driver { return &rig{driver: d, record: &record, hasty: hasty} }, statedStop
	for range 2 {
		args := fmt.Sprintf(`{"seed": %d, "seconds": %v}`, random.IntN(65537), (faults * every).Seconds())
		w.net.After(time.Second, func() {
			w.client.submitProgram(fickleJob(), &reprisev1.JobSpec{ArgsJson: args, OnFault: reprisev1.OnFault_ON_FAULT_RETRY})
			w.client.jobs[len(w.client.jobs)-1].ending = true
		})
	}
	muted := mishap{"one-way stall", func(m *machine) func() { m.cut, m.hears = true, true; return func() { m.cut = false } }}
	died := mishap{killed.name, func(m *machine) func() {
		for _, s := range record { // Its results may have been on their way.
			s.inTime = s.inTime && s.end < w.net.Now()-100*time.Millisecond
		}
		return killed.begin(m)
	}}
	for n := range time.Duration(faults) {
		what := pick(random, drained, drained, drained, signalled, muted, muted, stalled, frozen, died)
		if hasty {
			what = drained
		}
		w.befall(what, n*every+2*time.Second+time.Duration(random.Int64N(int64(time.Second))), time.Second+time.Duration(random.Int64N(int64(5*time.Second))))
	}
	emitted := map[string]bool{}
	for _, b := range mustKeepPromises(t, w).blocks {
		for _, r := range b.records {
			emitted[r.GetTelemetry().GetValue().GetJson()] = true
		}
	}
	for i, s := range record {
		if i > 0 && s.start < record[i-1].end {
			harms = append(harms, fmt.Sprintf("at %v, %s began beside another", s.start, resultOf(s.commands[0])))
		}
		for _, c := range s.commands {
			if released := emitted[strconv.Quote(fmt.Sprint(c.Window.Cell.Job(), " ", c.Window.Reservation))]; s.inTime && !released && !emitted[resultOf(c)] {
				harms = append(harms, fmt.Sprintf("at %v, %s was returned in time, and is not in the log", s.end, resultOf(c)))
			}
		}
	}
	return harms, len(record)
}

func TestEquipmentThatRunsOnHasEachCommandOnceAndAlone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*equipmentSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if harms, calls := runEquipment(t, seed, false); len(harms) > 0 || calls < 20 {
				t.Errorf("in %d calls: %q", calls, harms)
			}
		})
	}
}

func TestEquipmentThatIsCalledIdleTooSoonIsFound(t *testing.T) {
	t.Parallel()
	if harms, _ := runEquipment(t, 0, true); len(harms) == 0 {
		t.Error("the record shows no harm")
	}
}
