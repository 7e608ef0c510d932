package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

var limits = Limits{}.OrDefaults()

func TestOnlyLanesThatAreWellAheadGiveUpTurns(t *testing.T) {
	for name, c := range map[string]struct {
		loads []Load
		want  []uint32
	}{
		"idle":                {[]Load{{}, {}}, nil},
		"light":               {[]Load{{1e6, 300, 40, 0}, {}}, nil},
		"full and near even":  {[]Load{{20e6, 0, 2000, 0}, {17e6, 0, 2000, 0}}, nil},
		"two streams":         {[]Load{{10e6, 0, 1, 0}, {}, {10e6, 0, 1, 0}}, []uint32{2, 0, 2}},
		"one among many":      {[]Load{{11e6, 0, 101, 0}, {1e6, 0, 100, 0}}, []uint32{315, 0}},
		"computing":           {[]Load{{0, 4000, 8, 0}, {0, 1000, 2, 0}}, []uint32{12, 0}},
		"a new lane":          {[]Load{{0, 0, 4096, 0}, {}}, []uint32{8192, 0}},
		"its jobs have ended": {[]Load{{10e6, 0, 0, 0}, {}}, []uint32{2, 0}},
	} {
		if got := (Survey{Loads: c.loads}).Passes(limits); !slices.Equal(got, c.want) {
			t.Errorf("%s: the lanes give up %v turns, want %v", name, got, c.want)
		}
	}
}

func TestALaneThatStallsDoesNotLookFree(t *testing.T) {
	var m Meter
	var now time.Duration
	var bytes uint64
	run := func(span time.Duration, perTick uint64) (Survey, bool) {
		for range span / sampleTime {
			now, bytes = now+sampleTime, bytes+perTick
			m.Note(now, 1, Sample{Bytes: bytes})
			m.Note(now, 1, Sample{Bytes: bytes / 2}) // from a deposed leader
		}
		return m.Survey(now, 1)
	}
	if s, known := run(2*time.Second, 1e6); !known || math.Abs(s.Loads[0].BytesPerS-10e6) > 0.5e6 {
		t.Fatalf("10 MB/s was measured as %v", s)
	}
	if s, _ := run(500*time.Millisecond, 0); s.Loads[0].BytesPerS < 8e6 {
		t.Errorf("after a brief stall, the load is %v", s)
	}
	if _, known := m.Survey(now+2*staleAfter, 1); known {
		t.Error("a silent lane's load counts as known")
	}
	if _, known := m.Survey(now, 2); known {
		t.Error("the load of a lane that never reported counts as known")
	}
	bytes = 0
	if _, known := run(2*staleAfter, 1); !known {
		t.Error("a lane that went back is never measured again")
	}
}

// world is a model of jobs that come and go on eight lanes. Their loads have a heavy tail, and do not show for the first second.
type world struct {
	perSecond int
	life      float64 // the mean, in seconds
	// late is the share of a job's life for which it is idle at first.
	late float64
}

// heaviest returns the mean load of the heaviest lane, as a multiple of an even share: with turns, with
// steering, and if all jobs could be moved at every moment.
func (w world) heaviest(seed uint64) (turns, steered, moved float64) {
	const lanes, step, full = 8, 200 * time.Millisecond, 12e6
	type job struct {
		lane          [2]int
		bytes         float64
		wakes, leaves time.Duration
	}
	r := rand.New(rand.NewPCG(seed, 0))
	var jobs []job
	var meter Meter
	var next [2]int
	var sent [lanes]float64
	var even float64
	for now := step; now < time.Duration(8*w.life)*time.Second; now += step {
		jobs = slices.DeleteFunc(jobs, func(j job) bool { return j.leaves <= now })
		var loads [2][lanes]float64
		var cells [lanes]int
		var total, largest float64
		for _, j := range jobs {
			if cells[j.lane[1]]++; j.wakes <= now {
				loads[0][j.lane[0]] += j.bytes
				loads[1][j.lane[1]] += j.bytes
				total, largest = total+j.bytes, max(largest, j.bytes)
			}
		}
		turns, steered = turns+slices.Max(loads[0][:]), steered+slices.Max(loads[1][:])
		moved, even = moved+max(largest, total/lanes), even+total/lanes
		for lane := range lanes {
			sent[lane] += loads[1][lane] * step.Seconds()
			meter.Note(now, model.LaneID(lane+1), Sample{Bytes: uint64(sent[lane]), Cells: cells[lane]})
		}
		var passes []uint32
		if s, known := meter.Survey(now, lanes); known {
			passes = s.Passes(limits)
		}
		for due := float64(w.perSecond) * step.Seconds(); r.Float64() < due; due-- {
			next[0], next[1] = (next[0]+1)%lanes, (next[1]+1)%lanes
			for ; passes != nil && passes[next[1]] > 0; next[1] = (next[1] + 1) % lanes {
				passes[next[1]]--
			}
			// Pareto's, with a shape of 1.2, whose mean is 6 times its least.
			bytes := min(full, lanes*full/(float64(w.perSecond)*w.life)/6*math.Pow(1-r.Float64(), -1/1.2))
			life := time.Duration(r.ExpFloat64() * w.life * float64(time.Second))
			jobs = append(jobs, job{next, bytes, now + time.Second + time.Duration(w.late*float64(life)), now + life})
		}
	}
	return turns / even, steered / even, moved / even
}

func TestSteeringLightensTheHeaviestLane(t *testing.T) {
	for _, w := range []world{{1, 60, 0}, {1, 600, 0}, {20, 60, 0}, {1, 60, 0.5}, {1, 600, 0.5}} {
		t.Run(fmt.Sprint(w), func(t *testing.T) {
			turns, steered, moved := w.heaviest(1)
			t.Logf("the heaviest lane has %.2f even shares with turns, %.2f with steering, and would have at least %.2f if jobs moved", turns, steered, moved)
			// A load that shows late cannot be steered round, and must only not be made worse.
			if w.late == 0 && steered > 0.9*turns || steered > 1.05*turns {
				t.Error("steering gains too little")
			}
		})
	}
}

func TestBurstsCountForLittleMoreThanTheirMean(t *testing.T) {
	var m Meter
	var now time.Duration
	for i := range uint64(200) {
		now += sampleTime
		m.Note(now, 1, Sample{Bytes: i / 3 * 3e6})
	}
	if s, _ := m.Survey(now, 1); math.Abs(s.Loads[0].BytesPerS-10e6) > 2.5e6 {
		t.Errorf("10 MB/s was measured as %v", s)
	}
}

func TestTheScarcestThingSetsTheLanesNeeded(t *testing.T) {
	for load, want := range map[Load]int{
		{}: 0, {BytesPerS: 10e6, Millicores: 1200, Cells: 1650, Workers: 8}: 2,
		{BytesPerS: 20e6}: 4, {Millicores: 7000}: 3, {Cells: 16500}: 17, {Workers: 48}: 3,
	} {
		if got := (Survey{Loads: []Load{load, load}}).Needed(Limits{}.OrDefaults()); got != want {
			t.Errorf("two lanes with %+v each need %d, want %d", load, got, want)
		}
	}
}
