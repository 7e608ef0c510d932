package rerun

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// The states of a reprisev1.Rerun.
const (
	Succeeded  = "succeeded"
	Failed     = "failed"
	Terminated = "terminated"
	Stopped    = "stopped"
)

const (
	epochLength = model.Time(10 * time.Millisecond)
	// grace is how long a window, or the order to finish, waits for a program that is behind the record.
	grace = model.Time(time.Hour)
	// These bound what a program does after the record has ended. The fuel is about ten minutes of work.
	maxExtraEpochs, maxExtraFuel = 1_000_000, 600_000_000_000

	maxTelemetryBytes = 8 << 20
)

// Program is what Run runs in place of the job's own.
type Program struct {
	Filename, Source string
	// ArgsJSON is the argument of main, or empty for the job's own.
	ArgsJSON string
}

// Result is the outcome of Run.
type Result struct {
	*reprisev1.Rerun
	taken []*dealing
	parts int
}

// world plays the grid, the devices and the clients for the parts of a rerun.
type world struct {
	job    *reprisev1.Job
	parts  []*part
	result Result
	shelving
	// verdict is set once a part has ended the job. The result has it when the others have heard.
	verdict *verdict

	seal model.Seal
	// taped is the recorded epoch that the present one repeats, or 0.
	taped model.Epoch
	// ahead is the most by which a window, an outcome or an answer has come before its recorded time.
	ahead model.Time
	// sentAt holds when the job sent each of its commands, in order.
	sentAt []model.Time
	// drainsLater says that the tape may yet say that all parts are idle.
	drainsLater bool
	// rules, if set, are those of every epoch.
	rules *rules.Set
	// arrivals are made by the rerun itself, and go before the tape's next input.
	arrivals []model.Input
	// finishAt is when the job was told to finish, until the rerun is told so too.
	finishAt model.Time
	// finishedAt is that time from the start, or 0. finishHeld says that the order cannot come early, for a process that is not ahead.
	finishedAt               model.Time
	toldToFinish, finishHeld bool

	telemetryBytes int
	// misled says that the program was given an error which the job never got, so nothing after it counts.
	misled bool
}

// Run runs a program against the recording. It keeps the job's id, seed and limits. A program
// that does not compile gives a *vm.CompileError; one that fails or is stopped gives a Result.
func (r *Recording) Run(ctx context.Context, program Program) (Result, error) {
	// Neither a rerun's result nor a job that borrows from it would bear the mark.
	if err := r.CheckTrust(); err != nil {
		return Result{}, err
	}
	epochs := r.epochs()
	code, hash, later, err := r.compile(program)
	if err != nil {
		return Result{}, err
	}
	w := &world{job: r.job, shelving: shelving{files: r.Files}, rules: later, drainsLater: true, result: Result{Rerun: &reprisev1.Rerun{RerunOf: uint64(r.parts[0].id.Job()), ProgramHash: hash}}}
	programs := new(cell.Programs)
	for _, recorded := range r.parts {
		start := proto.CloneOf(recorded.start)
		start.Spec = cmp.Or(start.Spec, new(reprisev1.JobSpec))
		start.Program, start.ProgramHash, start.Spec.ArgsJson = code, hash, cmp.Or(program.ArgsJSON, start.Spec.ArgsJson)
		w.parts, w.finishedAt = append(w.parts, newPart(w, recorded, start, programs)), sooner(w.finishedAt, recorded.finishedAt)
		for _, c := range recorded.commands {
			w.sentAt = append(w.sentAt, c.sentAt)
		}
	}
	slices.Sort(w.sentAt)
	w.result.CommandsRecorded, w.result.parts = uint32(len(w.sentAt)), len(w.parts)
	if err = w.play(ctx, epochs); err == nil {
		err = w.windUp(ctx)
	}
	for _, p := range w.parts {
		for _, d := range p.dealt.lendable(w.result.State == Succeeded) {
			d.cell, w.result.taken = p.id, append(w.result.taken, d)
		}
	}
	return w.result, err
}

// compile keeps to the job's own rules, unless the program needs a later language. It then returns the rules of that.
func (r *Recording) compile(program Program) (code *journalpb.Program, hash []byte, later *rules.Set, err error) {
	own, err := rules.For(r.parts[0].start.Semantics)
	if err != nil {
		return nil, nil, nil, err
	}
	if code, hash, err = cell.CompileUnder(own, program.Filename, []byte(program.Source)); err != nil {
		later = new(rules.Latest())
		code, hash, err = cell.CompileUnder(*later, program.Filename, []byte(program.Source))
	}
	return code, hash, later, err
}

func (w *world) play(ctx context.Context, epochs []epoch) (err error) {
	for len(epochs) > 0 && !w.done() && err == nil {
		// The cluster may have paused, so an epoch is invented only for a time before the job's own next timer.
		next := epochs[0]
		if due := w.due(); due != 0 && due+epochLength <= next.seal.Time && (next.wake == 0 || due < next.wake) {
			next = w.emptyEpoch(due)
		}
		// What comes early gets an epoch of its own, or a timeout that is due in the same one would go first.
		if early := w.earlyDue(next.seal.Time); early != 0 && max(early, w.seal.Time+1) < next.seal.Time {
			next = w.emptyEpoch(early)
		}
		if err = w.advance(ctx, next); next.seal.Epoch != 0 {
			epochs = epochs[1:]
		}
	}
	if w.drainsLater = false; !w.done() && w.verdict == nil && err == nil {
		w.drainIfIdle()
		err = w.deliverHeld(ctx)
	}
	for extra, fuel := 0, w.fuel(); !w.done() && w.verdict == nil && err == nil; extra++ {
		if due := w.due(); due != 0 && extra < maxExtraEpochs && w.fuel()-fuel < maxExtraFuel {
			err = w.advance(ctx, w.emptyEpoch(due))
		} else if i := slices.IndexFunc(w.parts, func(p *part) bool { return len(p.open) > 0 }); i >= 0 {
			w.parts[i].stopAtOpenCommand()
		} else if due == 0 {
			w.stop("the record has ended, and the program still waits for a message")
		} else {
			w.stop("the program was still running long after the record had ended")
		}
	}
	return err
}

// deliverHeld runs an epoch for the crossings that were still under way when the job ended.
func (w *world) deliverHeld(ctx context.Context) error {
	e := w.emptyEpoch(w.seal.Time + epochLength)
	for _, p := range w.parts {
		for _, from := range slices.Sorted(maps.Keys(p.held)) {
			e.inputs = append(e.inputs, []model.Input{{Kind: model.KindCrossing, Cell: p.id, Source: uint64(from)}})
		}
	}
	if len(e.inputs) == 0 {
		return nil
	}
	return w.advance(ctx, e)
}

// emptyEpoch returns one that the job did not have. It has no number.
func (w *world) emptyEpoch(at model.Time) epoch {
	e := epoch{seal: w.seal}
	e.seal.Epoch, e.seal.Time = 0, at
	return e
}

// caughtUp reports whether the program has sent as many commands as the job had before the order to finish.
func (w *world) caughtUp() bool { return w.sentAllBefore(cmp.Or(w.finishAt, w.seal.Time)) }

func (w *world) sentAllBefore(at model.Time) bool {
	sent, _ := slices.BinarySearch(w.sentAt, at)
	return int(w.result.CommandsMatched) >= sent
}

// due returns when the rerun next has something of its own to do, or 0.
func (w *world) due() (due model.Time) {
	for _, p := range w.parts {
		due = sooner(due, p.set.Wake())
	}
	if w.finishAt != 0 {
		due = sooner(due, w.finishAt+grace)
	}
	if w.finishAt != 0 && w.caughtUp() || slices.ContainsFunc(w.parts, func(p *part) bool { return len(p.decisions) > 0 }) {
		due = w.seal.Time
	}
	if due == 0 {
		return 0
	}
	// A real timer waits for the next epoch too, and without that each sleep would put the program further ahead.
	return w.seal.Time + max(1, (due-w.seal.Time+epochLength-1)/epochLength)*epochLength
}

// advance runs an epoch, after one that lengthens the windows which would end too soon.
func (w *world) advance(ctx context.Context, e epoch) error {
	lengthened := false
	for _, p := range w.parts {
		lengthened = p.lengthenWindows(e.seal.Time) || lengthened
	}
	if lengthened {
		if err := w.step(ctx, w.emptyEpoch(w.seal.Time+1)); err != nil || w.done() {
			return err
		}
	}
	return w.step(ctx, e)
}

func (w *world) step(ctx context.Context, e epoch) error {
	early := w.finishDue(max(e.seal.Time, w.seal.Time+1))
	w.seal = model.Seal{Epoch: w.seal.Epoch + 1, Time: max(e.seal.Time, w.seal.Time+1), Lanes: e.seal.Lanes, Semantics: e.seal.Semantics}
	if w.taped = e.seal.Epoch; w.rules != nil {
		w.seal.Semantics = w.rules.Version()
	}
	w.arrivals = append(w.arrivals, w.seal.Input(model.KindMarker))
	drainsLater := w.drainsLater
	for _, inputs := range e.inputs {
		for _, in := range inputs {
			if in.Kind == model.KindDecision {
				w.parts[in.Cell.Part()].takeDecisions(in.Body)
			}
		}
	}
	if drainsLater {
		w.drainIfIdle()
	}
	if early != 0 && early <= w.seal.Time {
		w.toldToFinish, w.drainsLater, w.finishAt = true, false, w.finishedAt
	}
	if w.finishAt != 0 && (w.caughtUp() || w.seal.Time >= w.finishAt+grace) {
		w.finishAt = 0
		w.tellAll(&journalpb.Decision{Kind: &journalpb.Decision_Finish{Finish: true}})
	}
	for _, p := range w.parts {
		if len(p.decisions) > 0 {
			w.arrivals, p.decisions = append(w.arrivals, p.decide(p.decisions...)), nil
		}
	}
	w.giveUnasked()
	if err := w.takeInputs(ctx, slices.Clone(e.inputs)); err != nil {
		return err
	}
	w.arrivals = nil
	w.drainIfIdle()
	for _, p := range w.parts {
		p.tellEnds()
	}
	return w.endEpoch(ctx)
}

// takeInputs gives each part its inputs of an epoch in order. One that another part has yet to send lets the others go first.
func (w *world) takeInputs(ctx context.Context, left [][]model.Input) error {
	err := w.settle(ctx)
	for stuck := false; len(left) > 0 && err == nil && !w.done(); {
		moved := false
		for i := range left {
			for p := w.parts[left[i][0].Cell.Part()]; len(left[i]) > 0 && err == nil && !w.done() && (stuck || !p.awaitsSender(&left[i][0])); {
				next := left[i][0]
				if next.Body, left[i] = p.takeInput(next), left[i][1:]; next.Body != nil {
					left[i] = slices.Concat([]model.Input{next}, left[i])
				}
				moved, stuck, err = true, false, w.settle(ctx)
			}
		}
		left, stuck = slices.DeleteFunc(left, func(inputs []model.Input) bool { return len(inputs) == 0 }), !moved
	}
	// A changed program may not have sent the crossing that was to follow. An empty input takes its place.
	for _, p := range w.parts {
		if c := p.cell(); c != nil && c.Gathering() {
			w.arrivals = append(w.arrivals, model.Input{Kind: model.KindClient, Cell: p.id})
		}
	}
	if err != nil || len(w.arrivals) == 0 {
		return err
	}
	return w.settle(ctx)
}

func (w *world) drainIfIdle() {
	if !w.drainsLater && !slices.ContainsFunc(w.parts, func(p *part) bool { return !p.idle || len(p.held) > 0 }) {
		w.tellAll(&journalpb.Decision{Kind: &journalpb.Decision_Drained{Drained: true}})
	}
}

func (w *world) tellAll(d *journalpb.Decision) {
	for _, p := range w.parts {
		p.decisions, p.idle = append(p.decisions, d), false
	}
}

// settle runs the cells until they have taken all that has arrived, and all that this leads to.
func (w *world) settle(ctx context.Context) error {
	for len(w.arrivals) > 0 && !w.done() {
		arrivals := w.arrivals
		w.arrivals = nil
		for i := range arrivals {
			if err := w.push(&arrivals[i]); err != nil {
				return err
			}
		}
		if err := w.runCells(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Crossing implements shard.Sink.
func (w *world) Crossing(in *model.Input, _ bool) {
	switch from := w.parts[model.CellID(in.Source).Part()]; {
	case in.Cell == model.Grid:
		for _, request := range decode[journalpb.Requests](in.Body).Requests {
			from.request(request)
		}
	case in.Cell.Job() == from.id.Job():
		w.parts[in.Cell.Part()].post(from, in)
	default:
		from.call(in)
	}
}

// Output implements shard.Sink. Replies go nowhere.
func (w *world) Output(out *meshpb.Output) {
	if out.Reservation != 0 && w.result.State != Stopped && !w.misled {
		w.parts[model.CellID(out.Cell).Part()].command(out)
	}
}

// Checkpoint implements shard.Sink.
func (*world) Checkpoint(model.Epoch, shard.State) {}

// Block implements shard.Sink.
func (w *world) Block(digest model.CellDigest, records []byte) {
	for packed := range record.All(records) {
		if w.misled {
			return
		}
		r, _ := packed.Decode() // the cell has just written it
		if t := r.GetTelemetry(); t != nil {
			w.emitted(t)
		} else {
			w.parts[digest.Cell.Part()].checkRecord(r)
		}
	}
}

func (w *world) emitted(t *reprisev1.Telemetry) {
	add := func(e *reprisev1.Emitted) {
		e.Process, e.Name = t.Process, t.Name
		if w.telemetryBytes += proto.Size(e); w.telemetryBytes > maxTelemetryBytes {
			w.result.TelemetryOmitted++
		} else {
			w.result.Telemetry = append(w.result.Telemetry, e)
		}
	}
	for _, n := range t.Ints {
		add(&reprisev1.Emitted{Kind: &reprisev1.Emitted_Value{Value: payload(strconv.AppendInt(nil, n, 10), true)}})
	}
	for _, f := range t.Floats {
		add(&reprisev1.Emitted{Kind: &reprisev1.Emitted_Float{Float: f}})
	}
	if len(t.Ints)+len(t.Floats) == 0 {
		add(&reprisev1.Emitted{Kind: &reprisev1.Emitted_Value{Value: cmp.Or(t.Value, payload([]byte("null"), true))}})
	}
}
