package traffic

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

var idleFiles = flag.String("workloads", "", "a pattern of the files for TestDevicesStayBusy, in place of the usual ones")

// TestDevicesStayBusy applies the limit of check 5 in logical time, where a busy machine cannot
// blur it. The real grid and cells run each workload's bookings, churn and faults, but no inputs.
func TestDevicesStayBusy(t *testing.T) {
	files, err := filepath.Glob(*idleFiles)
	if err != nil {
		t.Fatal(err)
	}
	if *idleFiles == "" {
		for name := range strings.FieldsSeq("small other/long-windows other/short-windows other/unreliable other/hot-service other/shocks") {
			files = append(files, "../../../../workloads/"+name+".json")
		}
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			w, err := workload.Load(file, 1)
			if err != nil {
				t.Fatal(err)
			}
			idle := newQueues(t, w).idleShare()
			if t.Logf("%.2f%% idle", 100*idle); idle > 0.05 {
				t.Error("over 5% of the results are lost")
			}
		})
	}
}

// queues plays the generator and the devices. What either does in one epoch reaches the grid in the next.
type queues struct {
	*rig
	random *rand.Rand
	slots  []*queueSlot
	// devices are by number, and numbers finds them by name.
	devices []queueDevice
	numbers map[string]int
	// deviceOf finds a window's device by its cell and id.
	deviceOf map[[2]uint64]int
	lastJob  uint64
}

type queueSlot struct {
	class, number int
	job           uint64
	owner         string
	due           time.Duration
}

type queueDevice struct {
	provider     int
	down         bool
	crashedUntil time.Duration
	windows      []*journalpb.Window
}

func newQueues(t *testing.T, w *workload.Workload) *queues {
	for _, c := range w.Classes {
		c.Fanout, c.StateBytes = min(c.Fanout, 1), 8
		c.Processes = 1 + 3*c.Fanout
	}
	q := &queues{random: rand.New(rand.NewPCG(w.Seed, 0)), numbers: map[string]int{}, deviceOf: map[[2]uint64]int{}}
	plan := NewPlan(w, "test")
	for class := range plan.Layouts {
		plan.Layouts[class].Parts = 1
	}
	providers := make([]int, len(plan.Devices))
	for number := range plan.Devices { // one agent fronts them all
		providers[number], plan.Devices[number].Provider = plan.Devices[number].Provider, 0
	}
	q.rig = newRig(t, plan)
	q.devices = make([]queueDevice, len(q.plan.Devices))
	for number := range q.plan.Devices {
		q.numbers[q.plan.DeviceName(number)], q.devices[number].provider = number, providers[number]
	}
	for class, c := range w.Classes {
		for number := 0; number < c.Jobs && c.Shape != workload.Service; number++ {
			c.Linked = false
			s := &queueSlot{class: class, number: number, due: workload.Seconds(q.random.Float64() * c.LifetimeS)}
			q.slots = append(q.slots, s)
			q.fill(s, 0)
		}
	}
	return q
}

func (q *queues) fill(s *queueSlot, replaces uint64) {
	if replaces == 0 {
		rank, weights := 0, workload.Zipf(q.plan.Researchers, q.plan.Skew)
		for roll := q.random.Float64(); rank < len(weights)-1 && roll > weights[rank]; rank++ {
			roll -= weights[rank]
		}
		s.owner = string(rune('a' + rank))
	}
	q.lastJob++
	s.job = q.lastJob
	q.submitAs(s.owner, s.class, s.number, replaces)
}

func (q *queues) idleShare() float64 {
	for q.jobs[q.lastJob] == nil {
		q.advance()
	}
	var results, idle float64
	for now := time.Duration(0); now < q.plan.Duration(); now += epochLength {
		q.failDevices(now)
		q.replaceJobs(now)
		q.advance()
		from := model.Time(q.epoch) * model.Time(epochLength)
		for number := range q.devices {
			if d := &q.devices[number]; !d.down && now >= q.plan.WarmUp() {
				rate, held := q.plan.Devices[number].Pool.ResultsPerS, d.held(int64(from), int64(from)+int64(epochLength))
				if held > 1.000001 {
					q.Fatalf("windows overlap on device %d at %v", number, now)
				}
				results, idle = results+rate, idle+rate*(1-held)
			}
		}
	}
	return idle / results
}

// advance runs an epoch, and follows the schedule as an agent would.
func (q *queues) advance() {
	for _, schedule := range q.seal().Schedules {
		for i, w := range slices.Concat(schedule.Removed, schedule.Added) {
			name := [2]uint64{w.Cell, w.Id}
			if i >= len(schedule.Removed) { // a removal does not name its device
				q.deviceOf[name] = q.numbers[w.Device]
			}
			d := &q.devices[q.deviceOf[name]]
			d.windows = slices.DeleteFunc(d.windows, func(old *journalpb.Window) bool { return old.Cell == w.Cell && old.Id == w.Id })
			if i >= len(schedule.Removed) {
				d.windows = append(d.windows, w)
			}
		}
	}
}

// held returns the share of a span that windows hold, and forgets earlier ones.
func (d *queueDevice) held(from, to int64) (share float64) {
	d.windows = slices.DeleteFunc(d.windows, func(w *journalpb.Window) bool {
		share += float64(max(0, min(w.End, to)-max(w.Start, from))) / float64(to-from)
		return w.End <= to
	})
	return share
}

// during returns the events of a kind that go on at a time.
func (q *queues) during(kind string, now time.Duration) []workload.Event {
	return slices.DeleteFunc(slices.Clone(q.plan.Events), func(e workload.Event) bool { return e.Kind != kind || !e.Overlaps(now, now+1) })
}

func (q *queues) failDevices(now time.Duration) {
	var failed, mended []string
	outages := q.during(workload.Outage, now)
	for number, device := range q.plan.Devices {
		d := &q.devices[number]
		if q.random.Float64() < device.Pool.CrashesPerHour*epochLength.Hours() {
			d.crashedUntil = now + workload.CrashLength
		}
		down := now < d.crashedUntil || slices.ContainsFunc(outages, func(e workload.Event) bool { return int(e.Arg) == d.provider })
		if down && !d.down {
			failed = append(failed, q.plan.DeviceName(number))
		} else if !down && d.down {
			mended = append(mended, q.plan.DeviceName(number))
		}
		d.down = down
	}
	q.control(provider, &journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: &journalpb.DevicesDown{Devices: failed, ForGood: true}}})
	q.control(provider, &journalpb.Control{Kind: &journalpb.Control_DevicesUp{DevicesUp: &journalpb.DevicesUp{Devices: mended}}})
}

func (q *queues) replaceJobs(now time.Duration) {
	churn := 0.0
	for _, e := range q.during(workload.Churn, now) {
		churn += e.Arg * epochLength.Seconds() / e.ForS
	}
	for _, s := range q.slots {
		lifetime := q.plan.Classes[s.class].LifetimeS
		switch job := q.jobs[s.job]; {
		case job == nil:
			continue
		case job.State != reprisev1.JobState_JOB_STATE_RUNNING:
			q.fill(s, s.job)
		case lifetime > 0 && (now >= s.due || q.random.Float64() < churn):
			q.control(gateway, &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: s.job}})
			q.fill(s, 0)
		default:
			continue
		}
		s.due = now + workload.Seconds((0.5+q.random.Float64())*lifetime)
	}
}
