package debugger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

// The grid takes its inputs at a seal and decides at once, so the cause of a
// decision is found among the control lane's inputs, without running the grid.

// deferredEpochs is how far back that search goes. The grid defers answers to a cell that floods it.
const deferredEpochs = 1024

// ErrNoInput marks a decision whose input is too long before it to be found.
var ErrNoInput = errors.New("the control lane has no input behind a decision")

// gridInput is a control input, or one request of a crossing.
type gridInput struct {
	epoch   model.Epoch
	input   model.Input
	control *journalpb.Control
	request *journalpb.Request
	item    int
}

func (g *gridInput) sender() model.CellID {
	if g.request == nil {
		return model.Grid
	}
	return model.CellID(g.input.Source)
}

func (g *gridInput) author() string { return cmp.Or(format.Author(g.control.GetAuthor()), "a client") }

// findGridInput returns the first wanted input of the latest epoch, up to the given one, that has any.
func (w *walk) findGridInput(through model.Epoch, wanted func(*gridInput) bool) (found *gridInput, err error) {
	consider := func(g gridInput) {
		if (found == nil || found.epoch < g.epoch) && wanted(&g) {
			found = &g
		}
	}
	for _, from := range []model.Epoch{through, through - min(through-1, deferredEpochs)} {
		epoch := from
		err := w.src.Lane(w.ctx, model.ControlLane, from, through, true, func(inputs []byte) error {
			for in := range model.Inputs(inputs) {
				control, requests := new(journalpb.Control), new(journalpb.Requests)
				switch {
				case in.Kind == model.KindSeal:
					epoch++
				case in.Kind == model.KindControl && proto.Unmarshal(in.Body, control) == nil:
					consider(gridInput{epoch: epoch, input: *in, control: control})
				case in.Kind == model.KindCrossing && proto.Unmarshal(in.Body, requests) == nil:
					for i, request := range requests.Requests {
						consider(gridInput{epoch: epoch, input: *in, request: request, item: i})
					}
				}
			}
			return nil
		})
		if found != nil || err != nil {
			return found, err
		}
	}
	return nil, fmt.Errorf("%w of epoch %d", ErrNoInput, through)
}

// decision follows one of the grid's decisions for the cell of a spot.
func (w *walk) decision(in spot, body []byte, index int) (move, error) {
	var all journalpb.Decisions
	if err := proto.Unmarshal(body, &all); err != nil || index >= len(all.Decisions) {
		return nil, fmt.Errorf("the decisions for %v in epoch %d are damaged", in.cell, in.Epoch)
	}
	job := in.cell.Job()
	var wanted func(*gridInput) bool
	switch d := all.Decisions[index].Kind.(type) {
	case *journalpb.Decision_Start, *journalpb.Decision_Go:
		return w.start(in.job), nil
	case *journalpb.Decision_Fault:
		return w.fault(d.Fault.Fault, in)
	case *journalpb.Decision_Waiting:
		return w.fault(d.Waiting.Fault, in)
	case *journalpb.Decision_Granted:
		return w.granted(in, d.Granted.Id, d.Granted.Device)
	case *journalpb.Decision_Moved:
		return w.end(rootInput, in.Epoch, "moved", "the device would otherwise have been idle before reservation %d", d.Moved.Id)
	case *journalpb.Decision_Offer:
		return w.end(rootInput, in.Epoch, "offer", "the device had room for reservation %d much sooner", d.Offer)
	case *journalpb.Decision_Returned:
		return w.end(rootInput, in.Epoch, "devices_up", "the device of reservation %d came back", d.Returned)
	case *journalpb.Decision_Missed:
		return w.end(rootInput, in.Epoch, "missed", "reservation %d ended before its device's agent heard of it", d.Missed)
	case *journalpb.Decision_Settle:
		return w.end(rootInput, in.Epoch, "settle", "the grid asked which past windows need no more refunds")
	case *journalpb.Decision_Started:
		return w.end(rootInput, in.Epoch, "succession", "%v restarted, and had not begun the command", model.SourceNode(d.Started.Incarnation))
	case *journalpb.Decision_Orphaned:
		return w.end(rootInput, in.Epoch, "succession", "%v restarted after reservation %d had ended", model.SourceNode(d.Orphaned.Started.GetIncarnation()), d.Orphaned.Id)
	case *journalpb.Decision_Succession:
		return w.end(rootInput, in.Epoch, "succession", "%v took over the devices of %s", model.NodeID(d.Succession.Agent), d.Succession.Provider)
	case *journalpb.Decision_Survey:
		return w.end(rootInput, in.Epoch, "upgrade", "new rules came into force")
	case *journalpb.Decision_Slow:
		if d.Slow.Worker == 0 {
			return w.end(rootInput, in.Epoch, "overload", "the part began slowly, as its owner's other jobs were short of cores")
		}
		return w.end(rootInput, in.Epoch, "overload", "%v reported a change in the pace that the workers' cores allow this part", model.NodeID(d.Slow.Worker))
	case *journalpb.Decision_Brake:
		if !d.Brake {
			return w.end(rootInput, in.Epoch, "overload", "the part had caught up, and could send freely again")
		}
		return w.end(rootInput, in.Epoch, "overload", "the part was far behind, so its messages to other parts and jobs were slowed")
	case *journalpb.Decision_Postponed:
		return w.end(rootInput, in.Epoch, "overload", "reservation %d had to wait, as the owner's jobs were given more than the workers got through", d.Postponed)
	case *journalpb.Decision_Refused:
		return w.refusal(in, d.Refused)
	case *journalpb.Decision_Stop:
		if in.job.Reason == reprisev1.Reason_REASON_CANCELLED && in.job.Error == grid.Withdrawal {
			return w.end(rootInput, in.Epoch, "cancel", "%s", grid.Withdrawal)
		}
		wanted = func(g *gridInput) bool {
			cancelled := g.control.GetCancel()
			return cancelled == uint64(job) || cancelled != 0 && cancelled == in.job.Parent || g.request.GetEnded() != nil && g.sender() == cellOf(in.job, 0)
		}
	case *journalpb.Decision_LinkDown:
		return w.linkDown(model.JobID(d.LinkDown), in.Epoch)
	case *journalpb.Decision_Finish, *journalpb.Decision_Drained:
		wanted = func(g *gridInput) bool {
			return g.control.GetFinish() == uint64(job) || g.request.GetIdle() != nil && g.sender().Job() == job
		}
	case *journalpb.Decision_Setback, *journalpb.Decision_Lost:
		return w.end(rootInput, in.Epoch, "decision", "a recovery or restore had set the job back")
	case *journalpb.Decision_Back:
		return w.end(rootInput, in.Epoch, "devices_up", "%s came back, which the part had found to be down", d.Back)
	case *journalpb.Decision_Shared:
		return w.end(rootInput, in.Epoch, "shared", "another part was given a window whose results are spread to this one")
	case *journalpb.Decision_Agent:
		return w.end(rootInput, in.Epoch, "agent", "%v was given a window of the job", model.NodeID(d.Agent))
	default:
		return w.end(rootInput, in.Epoch, "decision", "the grid decided so")
	}
	return w.gridInput(in.Epoch, wanted)
}

// gridInput goes to the input that led to a decision.
func (w *walk) gridInput(epoch model.Epoch, wanted func(*gridInput) bool) (move, error) {
	g, err := w.findGridInput(epoch, wanted)
	switch {
	case err != nil:
		return nil, err
	case g.request != nil:
		return w.crossing(&g.input, g.epoch, g.item)
	case g.control.GetCancel() != 0:
		return w.end(rootInput, g.epoch, "cancel", "%s cancelled job %d", g.author(), g.control.GetCancel())
	case g.control.GetFinish() != 0:
		return w.end(rootInput, g.epoch, "finish", "%s told job %d to finish", g.author(), g.control.GetFinish())
	}
	return w.end(rootInput, g.epoch, "devices_up", "%v brought back the device that the request had waited for", model.SourceNode(g.input.Source))
}

// answer follows the answer to a booking: to the request, or to the return of the device that it waited for.
func (w *walk) answer(in spot, id uint64, device string) (move, error) {
	return w.gridInput(in.Epoch, func(g *gridInput) bool {
		if g.request != nil {
			return g.sender() == in.cell && slices.ContainsFunc(grid.BooksOf(g.request), func(book *journalpb.Book) bool { return book.Id == id })
		}
		offered := func(d *reprisev1.Device) bool { return d.Name == device }
		return slices.Contains(g.control.GetDevicesUp().GetDevices(), device) || slices.ContainsFunc(g.control.GetAgentStart().GetDevices(), offered)
	})
}

func (w *walk) refusal(in spot, refused *journalpb.Refused) (move, error) {
	if refused.Reason == reprisev1.Reason_REASON_WINDOW_MISSED {
		waited := func(r *reprisev1.Record) bool {
			return r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_WAITING && reservationOf(r) == refused.Id
		}
		if next, err := w.lastRecord(in, ofKind(record.KindReservation, waited)); next != nil || err != nil {
			return next, err
		}
	}
	return w.answer(in, refused.Id, "")
}

func (w *walk) linkDown(service model.JobID, epoch model.Epoch) (move, error) {
	w.addText(epoch, "link_down", "the service, job %d, had ended", service)
	return w.across(uint64(service), uint64(epoch), w.fate)
}

// fault follows a program's fault into the job in which it arose, and ends at any other.
func (w *walk) fault(id uint64, in spot) (move, error) {
	// The whole scope is read, since its first job is the origin. Only what the viewer may see is told.
	query := &journalpb.Query{Kind: &journalpb.Query_Faults{Faults: &reprisev1.ListFaultsRequest{Fault: id}}}
	answer, err := w.src.Catalog(w.ctx, query, in.Epoch)
	if len(answer.GetFaults()) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("the history has no fault %d", id))
	}
	f := answer.Faults[0]
	event := &reprisev1.Event{Epoch: f.Epoch, Kind: "fault", Fault: id, Text: fmt.Sprintf("fault %d (%s)", id, format.Name(f.Reason))}
	w.add(event)
	root := func() (move, error) {
		event.Text = with(with(event.Text, " struck %s", abbreviate(strings.Join(f.Devices, ", "))), ": %s", f.Detail)
		w.found.Root = rootInput
		return nil, nil
	}
	if len(f.Devices) > 0 || len(f.Affected) == 0 || f.Reason != reprisev1.Reason_REASON_PROGRAM_ERROR && f.Reason != reprisev1.Reason_REASON_LIMIT {
		return root()
	}
	origin, err := w.visibleJob(w.ctx, model.JobID(f.Affected[0].Job))
	if err != nil {
		return nil, err
	} else if origin == nil {
		return w.end(rootPrivate, model.Epoch(f.Epoch), "private", "it arose in a job of the same group that is not shared with you")
	}
	g, err := w.findGridInput(model.Epoch(f.Epoch), func(g *gridInput) bool {
		return g.control.GetShed().GetJob() == origin.Id ||
			g.request.GetEscalate() != nil && uint64(g.sender().Job()) == origin.Id && sameError(g.request.GetEscalate().Error, f.Detail)
	})
	if err != nil {
		return nil, err
	} else if g.control != nil {
		return root()
	}
	event.Text += fmt.Sprintf(" arose in job %d", origin.Id)
	failed := func(r *reprisev1.Record) bool {
		return isTermination(r) && r.GetEscalation().Error == g.request.GetEscalate().Error
	}
	if next, err := w.lastRecord(spot{job: origin, cell: g.sender()}.at(g.input.Epoch, 0), ofKind(record.KindEscalation, failed)); next != nil || err != nil {
		return next, err
	}
	return w.crossing(&g.input, g.epoch, g.item)
}
