package traffic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/lab/bench/oracle"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/test/tier"
)

// rig runs the handler on the grid and one lane's cells, without a journal.
type rig struct {
	testing.TB
	plan       *Plan
	program    *journalpb.Program
	hash       []byte
	grid       *grid.Grid
	cells      *shard.Set
	epoch      model.Epoch
	crossings  []model.Input
	jobs       map[uint64]*reprisev1.Job
	window     *journalpb.Window // the one that results are for
	windows    []*journalpb.Window
	savedBytes int
	replies    map[int64]int
}

const epochLength = 10 * time.Millisecond

var (
	gateway  = model.SourceOf(model.NodeOf(model.Journal, 1), 1)
	provider = model.SourceOf(model.NodeOf(model.Agent, 1), 1)
)

func newRig(t testing.TB, plan *Plan) *rig {
	r := &rig{TB: t, plan: plan, grid: grid.New(), jobs: map[uint64]*reprisev1.Job{}, replies: map[int64]int{}}
	r.cells = shard.New(new(cell.Programs), r)
	start := &journalpb.AgentStart{Provider: plan.ProviderName(0)}
	for device := range plan.Devices {
		start.Devices = append(start.Devices, &reprisev1.Device{Name: plan.DeviceName(device), Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1})
	}
	r.control(provider, &journalpb.Control{Kind: &journalpb.Control_AgentStart{AgentStart: start}})
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

func (r *rig) Crossing(in *model.Input, _ bool)            { r.crossings = append(r.crossings, *in) }
func (r *rig) Output(o *meshpb.Output)                     { r.replies[o.Tag]++ }
func (r *rig) Block(model.CellDigest, []byte)              {}
func (r *rig) Checkpoint(_ model.Epoch, state shard.State) { r.savedBytes = state.CellBytes }

func (r *rig) control(source uint64, c *journalpb.Control) {
	body, err := proto.Marshal(c)
	r.must(err)
	r.grid.Apply(&model.Input{Kind: model.KindControl, Source: source, Seq: 1, Body: body})
}

func (r *rig) submit(class, slot int) { r.submitAs("ada", class, slot, 0) }

func (r *rig) submitAs(owner string, class, slot int, replaces uint64) {
	req, err := r.plan.Submission(class, slot)
	r.must(err)
	req.Spec.Replaces = replaces
	if r.program == nil {
		r.program, r.hash, err = cell.Compile(req.Filename, []byte(req.Source))
		r.must(err)
	}
	r.control(gateway, &journalpb.Control{Kind: &journalpb.Control_Submit{
		Submit: &journalpb.Submit{Owner: owner, Spec: req.Spec, Program: r.program, ProgramHash: r.hash},
	}})
}

// step runs one epoch, with these inputs and all the crossings that follow.
func (r *rig) step(inputs ...model.Input) {
	for _, schedule := range r.seal(inputs...).Schedules {
		r.windows = append(r.windows, schedule.Added...)
	}
}

func (r *rig) seal(inputs ...model.Input) *grid.Outcome {
	r.epoch++
	seal := model.Seal{Epoch: r.epoch, Time: model.Time(r.epoch) * model.Time(epochLength), Lanes: 1, Semantics: model.Semantics}
	outcome := r.grid.Seal(seal)
	for _, job := range outcome.Jobs {
		if r.jobs[job.Id] = job; job.State == reprisev1.JobState_JOB_STATE_FAILED || job.State == reprisev1.JobState_JOB_STATE_REFUSED {
			r.Fatal(job.Error)
		}
	}
	r.crossings = append(append([]model.Input{seal.Input(model.KindMarker)}, outcome.Decisions...), inputs...)
	for len(r.crossings) > 0 {
		arrived := r.crossings
		r.crossings = nil
		for i := range arrived {
			if in := &arrived[i]; in.Kind == model.KindCrossing && in.Cell == model.Grid {
				r.grid.Apply(in)
			} else {
				r.must(r.cells.Push(in))
			}
		}
		for r.cells.Run(1 << 30) {
		}
	}
	return outcome
}

func (r *rig) finish(job uint64) Tally {
	r.control(gateway, &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: job}})
	for range 10 {
		r.step()
	}
	tally, err := ParseTally(r.jobs[job].Result)
	r.must(err)
	return tally
}

// input makes a source's input for a job, as the generator would send it.
func (r *rig) input(job model.JobID, source int, number uint64) (Input, model.Input) {
	in, payload := r.plan.Make(source, number, nil)
	item := model.Item{Tag: in.Tag, Payload: payload}
	for flag, set := range map[model.Flags]bool{model.FlagNoisy: in.Noisy, model.FlagTimeout: in.Timeout, model.FlagWantReply: r.plan.WantsReply(in)} {
		if set {
			item.Flags |= flag
		}
	}
	if source < len(r.plan.Devices) {
		holder := model.CellID(r.window.Cell)
		to := holder
		if item.Key, item.Reservation = r.plan.ResultKey(in), r.window.Id; r.window.Parts > 0 {
			to = model.CellOf(job, int(item.Key%uint64(r.window.Parts)), 1)
		}
		if to != holder {
			item.Reservation = model.SharedReservation(holder.Part(), r.window.Id)
		}
		return in, model.Input{Kind: model.KindResults, Cell: to, Source: provider, Body: item.Append(nil)}
	}
	part, key := r.plan.ClientKey(in)
	item.Key = key
	return in, model.Input{Kind: model.KindClient, Cell: model.CellOf(job, int(part), 1), Source: model.SessionAddress(1), Body: item.Append(nil)}
}

// start runs a service as job 1, and one job of the class as job 2.
func start(t testing.TB, c workload.Class, layout Layout) *rig {
	c.Jobs, c.Reservations, c.WindowMS = 1, 2, 3_600_000
	c.Pools = []*workload.Pool{{Domain: "quantum", Devices: 1, PerJob: 1, ResultBytes: 32, Noise: 0.1, Timeouts: 0.05}}
	service := &workload.Class{Shape: workload.Service, Jobs: 1, Processes: 5, Work: 2, MessageBytes: 24, StateBytes: 64, Telemetry: 1}
	plan := NewPlan(&workload.Workload{Seed: 9, Providers: 1, Classes: []*workload.Class{&c, service}}, "test")
	plan.Layouts[0].Parts, plan.Layouts[1].Parts = layout.Parts, layout.Parts
	plan.Layouts[0].group = min(groups(&c, layout.Parts)[0], layout.group)
	if c.Shape == workload.Pipeline {
		plan.Layouts[0].group = groups(&c, layout.Parts)[0]
	}
	plan.Layouts[0].booker = layout.booker
	r := newRig(t, plan)
	r.submit(1, 0)
	r.submit(0, 0)
	for len(r.windows) == 0 {
		r.step()
	}
	r.window = r.windows[0]
	return r
}

func TestHandlerAgreesWithTheOracle(t *testing.T) {
	for shape, fanout := range map[workload.Shape]int{workload.Stream: 0, workload.Loop: 3, workload.Sweep: 7, workload.Pipeline: 4, workload.Wide: 3} {
		for _, layout := range []Layout{{Parts: 1, group: 2}, {Parts: 3, group: 2}, {Parts: 4, group: 1}, {Parts: 1, group: 2, booker: true}, {Parts: 2, group: 2, booker: true}} {
			for _, linked := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/parts=%d/booker=%v/linked=%v", shape, layout.Parts, layout.booker, linked), func(t *testing.T) {
					agree(t, start(t, workload.Class{
						Shape: shape, Processes: 10, Fanout: fanout, Linked: linked, Work: 3, MessageBytes: 16, StateBytes: 32, Telemetry: 2,
					}, layout))
				})
			}
		}
	}
}

func agree(t *testing.T, r *rig) {
	plan, c := r.plan, r.plan.Classes[0]
	job, service := oracle.NewJob(c), oracle.NewJob(plan.Service())
	var offered Totals
	var inputs []model.Input
	owed := map[int64]int{}
	for number := range uint64(1000) {
		in, packed := r.input(2, int(number%2), number+1)
		inputs = append(inputs, packed)
		if plan.Enter(&offered, in); in.Timeout {
			continue
		}
		route := oracle.Route(c, plan.Service(), in.Sum, in.Noisy)
		if job.HandleRoute(route); route[oracle.Call].Process >= 0 {
			service.Handle(route[oracle.Call])
		}
		if plan.WantsReply(in) {
			owed[in.Tag] = plan.EndReplies(in)
		}
		if in.Sampled {
			owed[in.Tag]++
		}
	}
	r.step(inputs...)
	tally := r.finish(2)
	if tally.Totals() != offered || uint64(tally.Count) != job.Count() || uint64(tally.Digest) != job.Digest() {
		t.Errorf("the job reports %+v; want %+v and digest %d", tally, offered, int64(job.Digest()))
	}
	if tally := r.finish(1); uint64(tally.Count) != service.Count() || uint64(tally.Digest) != service.Digest() {
		t.Errorf("the service reports %+v; want count %d and digest %d", tally, service.Count(), int64(service.Digest()))
	}
	for tag := range r.replies {
		input, _ := plan.Split(tag)
		owed[input]--
	}
	for tag, n := range owed {
		if n != 0 {
			t.Errorf("input %d is %d replies short", tag, n)
		}
	}
}

func TestHeavyJobsAreSplit(t *testing.T) {
	for scale, want := range map[float64]bool{1: false, 10: true} {
		w := loadWorkload(t, "corvane", scale)
		for class, layout := range NewPlan(w, "test").Layouts {
			if split := want && w.Classes[class].Shape == workload.Wide; split != (layout.AllParts() > 1) {
				t.Errorf("at scale %g, %s has %d parts", scale, w.ClassName(class), layout.Parts)
			}
		}
	}
}

// A part earns a core's worth of fuel at most, so one that needed more would fall behind for good.
func TestAHotProcessGetsEnoughFuel(t *testing.T) {
	tier.Long(t)
	for _, c := range []struct{ work, size int }{{750, 64}, {2000, 256}, {2000, 1024}, {20_000, 8192}} {
		t.Run(fmt.Sprintf("work=%d/bytes=%d", c.work, c.size), func(t *testing.T) { checkFuelAt60Percent(t, c.work, c.size) })
	}
}

func checkFuelAt60Percent(t *testing.T, work, size int) {
	for shape, fanout := range map[workload.Shape]int{workload.Stream: 0, workload.Loop: 3, workload.Sweep: 7, workload.Pipeline: 2, workload.Wide: 3} {
		for _, processes := range []int{2, 6, 40} {
			if shape == workload.Pipeline && processes <= 2*fanout {
				continue
			}
			c := workload.Class{Shape: shape, Jobs: 1, Processes: processes, Fanout: fanout, Work: work, MessageBytes: size, StateBytes: 64, Telemetry: 8}
			c.ClientPerS = 0.6 / (share(&c, 0) * float64(c.RouteMessages()) * float64(work) * workload.RoundSeconds)
			r := start(t, c, layOut(&workload.Workload{}, &c))
			var load []model.Input
			inputs := 100 * processes // enough for each to get near its expected share
			for number := range uint64(inputs) {
				_, packed := r.input(2, r.plan.ClientSource(0), number+1)
				load = append(load, packed)
			}
			before := r.spent()
			for batch := range slices.Chunk(load, int(c.ClientPerS*epochLength.Seconds())+1) { // a surge costs more
				r.step(batch...)
			}
			for id, fuel := range r.spent() {
				if cores := float64(fuel-before[id]) / float64(inputs) * c.ClientPerS / 1e9; cores > 1 {
					t.Errorf("%s of %d processes: %v of %d parts needs %.2f cores", shape, processes, id, r.plan.Layouts[0].Parts, cores)
				}
			}
		}
	}
}

// An estimate that is too low leaves a job in fewer parts than its fuel needs.
func TestNoPartNeedsMoreFuelThanEstimated(t *testing.T) {
	const inputs = 400
	for shape, fanout := range map[workload.Shape]int{workload.Stream: 0, workload.Loop: 2, workload.Sweep: 4, workload.Pipeline: 2, workload.Wide: 4} {
		for _, c := range []workload.Class{{Work: 1, MessageBytes: 8}, {Work: 1, MessageBytes: 8192}, {Work: 1, MessageBytes: 8, Telemetry: 500}} {
			for _, layout := range []Layout{{Parts: 1, group: 2}, {Parts: 3, group: 2}} {
				c.Shape, c.Fanout, c.Processes, c.StateBytes, c.Linked, c.ClientPerS = shape, fanout, 6, 64, c.Telemetry == 0, inputs
				r := start(t, c, layout)
				before := r.spent()
				for number := range uint64(inputs) {
					_, packed := r.input(2, r.plan.ClientSource(0), number+1)
					r.step(packed)
				}
				estimate := r.plan.Layouts[0].peakCores(r.plan.Workload, r.plan.Classes[0])
				for id, fuel := range r.spent() {
					// Chance gives one part a little more than its share.
					if cores := float64(fuel-before[id]) / 1e9; id.Job() == 2 && cores > 1.2*estimate {
						t.Errorf("%+v: %v of %d parts needs %.5f cores, not %.5f", c, id, layout.Parts, cores, estimate)
					}
				}
			}
		}
	}
}

func (r *rig) spent() map[model.CellID]int64 {
	fuel := map[model.CellID]int64{}
	for _, id := range r.cells.Cells() {
		fuel[id] = r.cells.Inspect(id).Fuel
	}
	return fuel
}

// BenchmarkHandler measures a message with the least work, so the cost of the program and the cell.
func BenchmarkHandler(b *testing.B) {
	for shape, fanout := range map[workload.Shape]int{workload.Stream: 0, workload.Sweep: 8} {
		b.Run(string(shape), func(b *testing.B) {
			r := start(b, workload.Class{Shape: shape, Processes: 8, Fanout: fanout, Work: 1, MessageBytes: 64, StateBytes: 512, Telemetry: 7}, Layout{Parts: 1, group: 2})
			var inputs []model.Input
			var offered Totals
			for number := range uint64(200) {
				in, packed := r.input(2, 0, number+1)
				inputs = append(inputs, packed)
				r.plan.Enter(&offered, in)
			}
			for b.Loop() {
				r.step(inputs...)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(offered.Messages), "ns/message")
		})
	}
}
