package simulated_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/simulated"
)

const (
	quantumDevice = 0
	analogDevice  = 1

	flipFirst = "qubit[2] q; bit[2] c; x q[0]; c = measure q;"
)

type object = map[string]any

// bench stands in for the agent, in synctest's fake time.
type bench struct {
	*testing.T
	driver  *simulated.Driver
	answers []agent.Result
	news    []string
	// A command starts late into a window of that length.
	window, late time.Duration
}

func withBench(t *testing.T, settings map[string]float64, test func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		perfect := map[string]float64{"gate_error": 0, "two_qubit_error": 0, "readout_error": 0, "phase_noise": 0}
		maps.Copy(perfect, settings)
		driver, err := simulated.New(simulated.Config{Provider: "lab", Quantum: 1, Analog: 1, Qubits: 10, Settings: perfect})
		if err != nil {
			t.Fatal(err)
		}
		defer driver.Close()
		test(&bench{T: t, driver: driver, window: time.Hour})
	})
}

func now() model.Time { return model.Time(time.Now().UnixNano()) }

func (b *bench) Result(int, *agent.Result) *agent.Window {
	b.Error("a simulated device ran without a command")
	return nil
}

func (b *bench) Answer(_ *agent.Command, result *agent.Result) {
	b.answers = append(b.answers, *result)
}

func (*bench) Settings(*agent.Window, []byte) {}

func (*bench) HeldUp(*agent.Window, model.Time, model.Time) {}

func (b *bench) Down(at model.Time, devices []int, reason reprisev1.Reason, _ string) {
	b.Outage(agent.Outage{At: at, Devices: devices, Reason: reason})
}

func (b *bench) Outage(o agent.Outage) {
	text := fmt.Sprint(o.Reason, o.Devices)
	if o.Until != 0 {
		text += fmt.Sprint(" for ", time.Duration(o.Until-o.At))
	}
	b.news = append(b.news, text)
}

func (b *bench) Up(devices []int) { b.news = append(b.news, fmt.Sprint("up ", devices)) }

// pollFor polls whenever the driver asks, for that long or until it expects nothing more.
func (b *bench) pollFor(d time.Duration) {
	for end := now() + model.Time(d); ; {
		next := b.driver.Poll(now(), b).Next
		if next == 0 || now() >= end {
			return
		}
		time.Sleep(time.Duration(min(next, end) - now()))
	}
}

func (b *bench) start(device int, request object) *agent.Window {
	text, err := json.Marshal(request)
	if err != nil {
		b.Fatal(err)
	}
	window := &agent.Window{Device: device, Start: now() - model.Time(b.late), End: now() + model.Time(b.window-b.late)}
	b.answers = nil
	b.driver.Start(now(), &agent.Command{Window: window, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: string(text)}}})
	return window
}

// run returns a command's outcome, and leaves its streamed results in answers.
func (b *bench) run(device int, request object) agent.Result {
	b.start(device, request)
	b.pollFor(time.Minute)
	last := len(b.answers) - 1
	if last < 0 || b.answers[last].Flags&model.FlagLast == 0 {
		b.Fatalf("no outcome among %d answers", len(b.answers))
	}
	outcome := b.answers[last]
	b.answers = b.answers[:last]
	return outcome
}

type value struct {
	Shot    int
	Bits    string
	Counts  map[string]int
	Phases  []float64
	Samples [][]float64
}

func (b *bench) decode(result agent.Result) (v value) {
	if result.Flags&model.FlagJSON == 0 || json.Unmarshal(result.Payload, &v) != nil {
		b.Fatalf("not a value: flags %b, %s", result.Flags, result.Payload)
	}
	return v
}

func (b *bench) control(request *reprisev1.ControlDeviceRequest) {
	if err := b.driver.Control(now(), request); err != nil {
		b.Fatal(err)
	}
}

func TestStreamedShotsAddUpToTheCounts(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 0}, func(b *bench) {
		request := object{
			"program": "input float t; qubit[9] q; bit[9] c; x q[0]; ry(t) q[1:7]; c = measure q;",
			"inputs":  object{"t": 1.5}, "shots": 10_000, "stream": true,
		}
		counts, streamed := b.decode(b.run(quantumDevice, request)).Counts, map[string]int{}
		for i, answer := range b.answers {
			shot := b.decode(answer)
			if shot.Shot != i || answer.Key != uint64(i) || shot.Bits[0] != '0' || shot.Bits[8] != '1' {
				b.Fatalf("answer %d: %s", i, answer.Payload)
			}
			streamed[shot.Bits]++
		}
		if len(b.answers) != 10_000 || !maps.Equal(counts, streamed) {
			b.Errorf("%d streamed shots differ from the counts", len(b.answers))
		}
		if again := b.decode(b.run(quantumDevice, request)).Counts; maps.Equal(counts, again) {
			b.Error("two runs gave the same samples")
		}
	})
}

func TestAnalogCommand(t *testing.T) {
	withBench(t, nil, func(b *bench) {
		v := b.decode(b.run(analogDevice, object{"shots": 3, "program": object{
			"omega": []float64{0.3, -0.3}, "couplings": [][]int{{0, 1, 1}}, "k": [][]float64{{0, 0}, {1, 0.5}}, "ks": 0, "duration": 60,
		}}))
		if len(v.Samples) != 3 || !slices.Equal(v.Phases, v.Samples[2]) || math.Abs(math.Sin(v.Phases[0]-v.Phases[1])-0.6) > 1e-6 {
			b.Errorf("got %+v, want 3 shots locked at asin(0.6)", v)
		}
	})
}

func TestBadCommandsFailAlone(t *testing.T) {
	withBench(t, nil, func(b *bench) {
		oscillator := func(key string, v any) object { return object{"omega": []int{0}, "duration": 1, key: v} }
		for _, c := range []struct {
			device  int
			program any
			want    string
		}{
			{quantumDevice, "qubit q;\nfrob q;", `line 2: gate "frob" is not defined`},
			{quantumDevice, "qubit[11] q; h q;", "act on 11 qubits, and lab/q0 has 10"},
			{quantumDevice, object{}, "is OpenQASM text"},
			{analogDevice, flipFirst, "is a dict with omega"},
			{analogDevice, oscillator("sigmas", 1), `unknown field "sigmas"`},
			{analogDevice, oscillator("sigma", -1), "must not be negative"},
			{analogDevice, oscillator("ks", []int{1}), "[time, value]"},
			{analogDevice, oscillator("couplings", [][]float64{{0, 0.5, 1}}), "coupling 0 must be"},
		} {
			outcome := b.run(c.device, object{"program": c.program, "shots": 1})
			if outcome.Flags != model.FlagLast|model.FlagError || !strings.Contains(string(outcome.Payload), c.want) {
				b.Errorf("got flags %b and %s, want an error with %q", outcome.Flags, outcome.Payload, c.want)
			}
		}
		if counts := b.decode(b.run(quantumDevice, object{"program": flipFirst, "shots": 5})).Counts; counts["01"] != 5 || len(b.news) > 0 {
			b.Errorf("afterwards: counts %v, news %v", counts, b.news)
		}
	})
}

func TestReleaseAbandonsACommandAndKeepsItsShots(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 1}, func(b *bench) {
		window := b.start(quantumDevice, object{"program": flipFirst, "shots": 1000, "stream": true})
		time.Sleep(3500 * time.Millisecond)
		b.driver.Release(now(), window)
		time.Sleep(time.Hour)
		b.pollFor(time.Hour)
		if len(b.answers) != 3 {
			b.Errorf("%d answers after three shots' time", len(b.answers))
		}
	})
}

func TestSettingsTakeEffect(t *testing.T) {
	withBench(t, nil, func(b *bench) {
		set := func(name string, v float64) agent.Result {
			b.control(&reprisev1.ControlDeviceRequest{Target: "lab/q0", Action: "set", Settings: map[string]float64{name: v}})
			return b.run(quantumDevice, object{"program": flipFirst, "shots": 5})
		}
		if counts := b.decode(set("readout_error", 1)).Counts; counts["10"] != 5 {
			b.Errorf("with every bit misread: %v", counts)
		}
		if flags := set("noisy_share", 1).Flags; flags&model.FlagNoisy == 0 {
			b.Errorf("flags %b lack noisy", flags)
		}
		if flags := set("timeout_share", 1).Flags; flags != model.FlagLast|model.FlagTimeout {
			b.Errorf("flags %b are not a timeout", flags)
		}
		for want, request := range map[string]*reprisev1.ControlDeviceRequest{
			"no device":            {Target: "lab/q9", Action: "fail"},
			"use fail, restore":    {Target: "lab", Action: "melt"},
			"use one of crashes":   {Target: "lab", Action: "set", Settings: map[string]float64{"colour": 1}},
			"must be from 0 to 1":  {Target: "lab", Action: "set", Settings: map[string]float64{"gate_error": 2}},
			"at least one setting": {Target: "lab", Action: "set"},
		} {
			if err := b.driver.Control(now(), request); err == nil || !strings.Contains(err.Error(), want) {
				b.Errorf("got %v, want an error with %q", err, want)
			}
		}
	})
}

func TestInjectedFailures(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 1}, func(b *bench) {
		b.start(quantumDevice, object{"program": flipFirst, "shots": 1})
		b.control(&reprisev1.ControlDeviceRequest{Target: "lab", Action: "fail", ForMs: 5000})
		b.pollFor(4 * time.Second)
		if len(b.news) != 1 {
			b.Errorf("before the outage ends: %v", b.news)
		}
		b.pollFor(2 * time.Second)
		b.control(&reprisev1.ControlDeviceRequest{Target: "lab/a0", Action: "fail"})
		b.control(&reprisev1.ControlDeviceRequest{Target: "lab/a0", Action: "restore"})
		b.pollFor(time.Second)
		want := []string{"REASON_PROVIDER_OUTAGE [0 1] for 5s", "up [0 1]", "REASON_DEVICE_CRASH [1]", "up [1]"}
		if !slices.Equal(b.news, want) || len(b.answers) > 0 {
			b.Errorf("got %v and %d answers, want %v and none", b.news, len(b.answers), want)
		}
	})
}

func TestCrashRate(t *testing.T) {
	withBench(t, map[string]float64{"crashes_per_hour": 10}, func(b *bench) {
		b.pollFor(100 * time.Hour)
		// Two devices crash about 2,000 times, give or take 45, and recover as often.
		if crashes := len(b.news) / 2; crashes < 1700 || crashes > 2300 {
			b.Errorf("%d crashes", crashes)
		}
	})
}
