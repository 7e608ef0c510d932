package debugger

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/contain"
	"github.com/reprise-grid/reprise/internal/replay"
)

const (
	defaultProcesses, maxProcesses = 100, 1000
	shownMessages, maxMessages     = 20, 1000
	shownReservations              = 100
	// stackEnds is how many frames are kept from each end of a deep stack.
	stackEnds = 16
	// maxInspectionBytes ends a page early.
	maxInspectionBytes = 2 << 20
)

// Inspect stops a job at an epoch, or at one record, and describes its processes.
func (s *Session) Inspect(ctx context.Context, job *reprisev1.Job, request *reprisev1.InspectRequest) (*reprisev1.Inspection, error) {
	part, err := choosePart(job, request.Part, request.Process)
	if err = cmp.Or(checkRan(job), err); err != nil {
		return nil, err
	}
	epoch, stop, err := s.chooseMoment(ctx, job, part, request)
	if err != nil {
		return nil, err
	}
	p := &page{request: request, room: int(min(cmp.Or(request.Limit, defaultProcesses), maxProcesses))}
	p.Inspection = &reprisev1.Inspection{Job: job.Id, Epoch: uint64(epoch)}
	if p.program, err = s.programOf(ctx, job); err != nil {
		return nil, err
	}
	if p.Time, err = s.timeOf(ctx, epoch); err != nil {
		return nil, err
	}
	var guess *guessedView
	if stop != nil {
		guess = s.guessView(ctx, *stop)
		defer guess.discard()
		r, n, err := s.tracer.record(ctx, *stop)
		if err != nil {
			return nil, err
		}
		p.StoppedAt, part = recordEvent(*stop, r, n.detail.Value), new(uint32(stop.cell.Part()))
		if p.StoppedAt.Time = p.Time; request.Index == nil || isEnd(r) {
			e, err := s.tracer.epoch(ctx, *stop)
			if err != nil {
				return nil, err
			}
			stop = beforeRemovals(*stop, e.records, func(i int) bool { return e.notes[i].cause == n.cause })
		}
	}
	for i := range partsOf(job) {
		if part != nil && i != *part || uint64(i) < partOfPID(request.FromProcess) || p.NextProcess != 0 {
			continue
		}
		view := guess.at(stop)
		if view == nil {
			view, err = s.view(ctx, job, cellOf(job, i), epoch, stop)
		}
		if err != nil {
			return nil, err
		} else if view != nil {
			p.addPart(view)
		}
	}
	switch {
	case len(p.Parts) == 0 && stop == nil:
		return nil, refuse(ErrNotFound, "nothing was left to show of job %d at the end of epoch %d; leave out the epoch to see its last moment", job.Id, epoch)
	case request.Process != nil && (len(p.Parts) == 0 || len(p.Parts[0].Processes) == 0):
		return nil, refuse(ErrNotFound, "process %s was not live then, in epoch %d; `reprise logs %d --kind process` shows when it was",
			ProcessName(*request.Process), epoch, job.Id)
	}
	return p.Inspection, nil
}

// chooseMoment returns the epoch to stop in and, unless that is at its end, the record to stop at.
func (s *Session) chooseMoment(ctx context.Context, job *reprisev1.Job, part *uint32, request *reprisev1.InspectRequest) (model.Epoch, *spot, error) {
	last, err := s.lastEpoch(ctx, job)
	epoch := cmp.Or(model.Epoch(request.Epoch), last)
	switch err = cmp.Or(err, checkEpoch(job, epoch, last)); {
	case err != nil:
		return 0, nil, err
	case request.Index != nil:
		stop, err := s.locate(ctx, job, &reprisev1.WhyRequest{Epoch: request.Epoch, Index: request.Index, Part: part}, last)
		return epoch, stop, err
	case request.Epoch != 0 || job.EndEpoch == 0:
		return epoch, nil, nil
	}
	end, err := s.findEnd(ctx, job, part)
	if end == nil {
		return epoch, nil, err
	}
	return end.Epoch, end, nil
}

// beforeRemovals moves back from a record of a cell's end to that of the first
// process to be removed. They go in order, so all are still there at that one.
func beforeRemovals(end spot, records []record.Packed, sameCause func(index int) bool) *spot {
	above := uint64(math.MaxUint64)
	for i := end.Index; i >= 0 && sameCause(i); i-- {
		if kind := records[i].Kind(); kind != record.KindEscalation && kind != record.KindProcess {
			continue
		}
		r, _ := records[i].Decode() // It has matched its digest.
		if pid, _ := processOf(r); isTermination(r) || r.GetProcess().GetKind() == reprisev1.ProcessEvent_KIND_EXITED {
			if pid > above {
				break
			}
			end.Index, above = i, pid
		}
	}
	return &end
}

// guessedView is a replay to the record at which an inspection will most likely stop. It runs beside the one that settles that.
type guessedView struct {
	place  cell.Place
	cancel context.CancelFunc
	done   chan struct{}
	view   *cell.View
}

func (s *Session) guessView(ctx context.Context, stop spot) *guessedView {
	if stop.block != nil {
		records := slices.Collect(record.All(stop.block))
		// Causes are not known yet, but a delivery starts another.
		stop = *beforeRemovals(stop, records, func(i int) bool { return records[i].Kind() != record.KindDelivery })
	}
	ctx, cancel := context.WithCancel(ctx)
	g := &guessedView{place: stop.Place, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(g.done)
		_ = contain.Run(func() error { // After any failure it is tried again.
			view, err := s.view(ctx, stop.job, stop.cell, stop.Epoch, &stop)
			if err == nil {
				g.view = view
			}
			return err
		})
	}()
	return g
}

// at returns the view if the guess was right, and otherwise nil.
func (g *guessedView) at(stop *spot) *cell.View {
	if g == nil || g.place != stop.Place {
		return nil
	}
	<-g.done
	return g.view
}

func (g *guessedView) discard() {
	g.cancel()
	<-g.done
}

// view replays one cell, and returns it as it was at a record or, with nil, at the end of the epoch.
func (s *Session) view(ctx context.Context, job *reprisev1.Job, id model.CellID, epoch model.Epoch, stop *spot) (view *cell.View, err error) {
	options := replay.TraceOptions{Start: model.Epoch(job.StartEpoch), From: epoch, Through: epoch, Watched: epoch, Progress: s.tracer.count}
	if stop != nil {
		options.Record = func(at cell.Place, _ cell.Cause, _ cell.Detail, inspect func() *cell.View) {
			if at == stop.Place {
				view = inspect()
			}
		}
	}
	traced, err := replay.Trace(ctx, s.src, id, options)
	if err == nil && stop == nil {
		view = traced.View()
	}
	return view, err
}

// listing is the source of a program.
type listing struct {
	filename string
	lines    []string
}

func (s *Session) programOf(ctx context.Context, job *reprisev1.Job) (listing, error) {
	p, err := s.Program(ctx, job)
	return listing{p.GetFilename(), strings.Split(strings.TrimPrefix(p.GetSource(), "\ufeff"), "\n")}, err
}

// Program reads a job's program from the decision that started it.
func (s *Session) Program(ctx context.Context, job *reprisev1.Job) (program *journalpb.Program, err error) {
	if job.Unstarted {
		submit, err := s.Submission(ctx, job)
		return submit.GetProgram(), err
	}
	start := model.Epoch(job.StartEpoch)
	err = history.OwnTape(ctx, s.src, cellOf(job, 0), start, start, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if p := starts.Of(in).GetProgram(); p != nil {
				program = p
			}
		}
		return nil
	})
	return program, err
}

func (l listing) line(at vm.Position) string {
	if at.File != l.filename || at.Line < 1 || at.Line > len(l.lines) {
		return ""
	}
	return abbreviate(strings.TrimSpace(l.lines[at.Line-1]))
}

// page gathers an inspection within its limits.
type page struct {
	*reprisev1.Inspection
	request *reprisev1.InspectRequest
	program listing
	// room is how many more processes fit, unless bytes runs out first.
	room, bytes int
}

func (p *page) addPart(view *cell.View) {
	part := &reprisev1.PartState{
		Part: uint32(view.Cell.Part()), Finishing: view.Finishing, FuelUsed: view.Fuel, Globals: variables(view.Globals),
		LiveProcesses: uint32(len(view.Processes)), HeldReservations: uint32(len(view.Reservations)),
	}
	for _, r := range view.Reservations[:min(len(view.Reservations), shownReservations)] {
		part.Reservations = append(part.Reservations, &reprisev1.HeldReservation{
			Id: r.ID, Process: r.Holder, Device: r.Device, Start: timestamp(r.Start), End: timestamp(r.End), OpenCommands: uint32(r.Commands),
		})
	}
	for i := range view.Processes {
		process := &view.Processes[i]
		if process.PID < p.request.FromProcess || p.request.Process != nil && process.PID != *p.request.Process {
			continue
		}
		if p.room == 0 || p.bytes > maxInspectionBytes {
			if p.NextProcess = process.PID; len(part.Processes) == 0 {
				return
			}
			break
		}
		shown := p.process(process)
		part.Processes, p.room, p.bytes = append(part.Processes, shown), p.room-1, p.bytes+proto.Size(shown)
	}
	p.Parts, p.bytes = append(p.Parts, part), p.bytes+proto.Size(&reprisev1.PartState{Globals: part.Globals})
}

func (p *page) process(view *cell.ProcessView) *reprisev1.ProcessState {
	shown := &reprisev1.ProcessState{
		Process: view.PID, Name: view.Name, Domain: view.Domain, Supervisor: uint32(view.Supervisor), State: view.State,
		Until: timestamp(view.Until), StackDepth: uint32(len(view.Stack)), MailboxSize: uint64(len(view.Mailbox)),
	}
	stack := view.Stack
	if view.State == "running" && len(stack) == 0 {
		shown.State = "returned"
	}
	if len(stack) > 2*stackEnds {
		stack = slices.Concat(stack[:stackEnds], stack[len(stack)-stackEnds:])
	}
	for _, f := range stack {
		shown.Stack = append(shown.Stack, &reprisev1.Frame{
			Function: f.Function, File: f.Pos.File, Line: uint32(f.Pos.Line), Column: uint32(f.Pos.Col),
			Source: p.program.line(f.Pos), Variables: variables(f.Locals),
		})
	}
	limit := shownMessages
	if p.request.Process != nil {
		limit = maxMessages
	}
	for _, m := range view.Mailbox[:min(len(view.Mailbox), limit)] {
		shown.Mailbox = append(shown.Mailbox, &reprisev1.WaitingMessage{Kind: m.Kind, Sender: m.Sender, Tag: m.Tag, Value: validText(m.Value)})
	}
	return shown
}

func variables(all []vm.Variable) (shown []*reprisev1.Variable) {
	for _, v := range all {
		shown = append(shown, &reprisev1.Variable{Name: v.Name, Value: validText(v.Value)})
	}
	return shown
}
