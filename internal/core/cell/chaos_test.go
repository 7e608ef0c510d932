package cell_test

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// chaos plays an erratic grid, agent and client for jobs that run testdata/chaos.star.
type chaos struct {
	*lane
	rng     *rand.Rand
	source  string
	cells   []model.CellID
	pending map[model.CellID][]*journalpb.Decision
	windows []chaosWindow
	// stamped counts the crossings that the world has handled, and answered the outputs.
	stamped, answered int
	// tags counts the items offered. Each has its own tag, from firstTag.
	tags int64
}

type chaosWindow struct {
	cell model.CellID
	id   uint64
}

const (
	firstTag    = 1 << 32
	chaosEpochs = 120
)

// runChaos returns a finished run in which every job has ended.
func runChaos(t testing.TB, seed uint64) *chaos {
	source, err := os.ReadFile("testdata/chaos.star")
	must(t, err)
	w := &chaos{
		lane: newLane(t), rng: rand.New(rand.NewPCG(seed, 0)), source: string(source),
		pending: make(map[model.CellID][]*journalpb.Decision),
	}
	for epoch := range chaosEpochs {
		if epoch%20 == 0 {
			w.submit(epoch/20+1, seed)
		}
		w.meddle()
		w.playEpoch()
	}
	for _, id := range w.cells {
		w.plan(id, &journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_CANCELLED}})
	}
	w.playEpoch()
	w.end()
	return w
}

func (w *chaos) plan(id model.CellID, d *journalpb.Decision) {
	w.pending[id] = append(w.pending[id], d)
}

func (w *chaos) anyCell() model.CellID { return w.cells[w.rng.IntN(len(w.cells))] }

func (w *chaos) submit(job int, seed uint64) {
	spec := &reprisev1.JobSpec{
		Parts: 2, Seed: seed<<8 | uint64(job), MemoryMib: 1, Millicores: []uint32{1, 20, 0}[job%3], SpareTime: job == 4,
	}
	start := startOf(w.t, w.source, spec, &journalpb.Link{Name: "service", Job: uint64(max(job-1, 1)), Parts: 2, Lanes: 1})
	for part := range 2 {
		w.cells = append(w.cells, cellOf(job, part))
		w.plan(cellOf(job, part), start)
		w.plan(cellOf(job, part), &journalpb.Decision{Kind: &journalpb.Decision_Agent{Agent: uint32(agent)}}) // results overtake grants here
	}
}

func (w *chaos) meddle() {
	decision := new(journalpb.Decision)
	id := w.anyCell()
	switch roll := w.rng.IntN(100); {
	case roll < 15 && len(w.windows) == 0:
		return
	case roll < 15:
		window := w.windows[max(0, len(w.windows)-1-w.rng.IntN(5))]
		id, decision.Kind = window.cell, &journalpb.Decision_Fault{Fault: &journalpb.FaultNotice{
			Fault: uint64(w.epoch), Reason: reprisev1.Reason_REASON_DEVICE_CRASH, Devices: []string{"p/q"}, Revoked: []uint64{window.id},
			WholeJob: roll%2 == 0, Action: []reprisev1.Action{reprisev1.Action_ACTION_TERMINATE, reprisev1.Action_ACTION_NOTIFY}[min(roll, 1)],
		}}
		if roll%3 > 0 {
			decision.GetFault().Kept = []uint64{window.id}
		}
	case roll < 18:
		decision.Kind = &journalpb.Decision_Finish{Finish: true}
	case roll < 20:
		decision.Kind = &journalpb.Decision_LinkDown{LinkDown: uint64(id.Job() - 1)}
	default:
		return
	}
	w.plan(id, decision)
}

func (w *chaos) playEpoch() {
	w.checkpoint = w.rng.IntN(6) == 0
	w.mark(time.Duration(1 + w.rng.IntN(20_000_000)))
	for _, id := range w.cells {
		if len(w.pending[id]) > 0 {
			w.decide(id, w.pending[id]...)
		}
	}
	clear(w.pending)
	for range w.rng.IntN(4) {
		w.client(w.anyCell(), w.item(model.FlagWantReply))
		if len(w.windows) > 0 {
			window := w.windows[max(0, len(w.windows)-1-w.rng.IntN(10))]
			items := []model.Item{w.item(0), w.item([]model.Flags{model.FlagNoisy, model.FlagTimeout}[w.rng.IntN(2)])}
			if w.rng.IntN(4) == 0 {
				items = append(items, model.Item{Flags: model.FlagClosed})
			}
			for i := range items {
				items[i].Reservation = window.id
			}
			w.results(window.cell, items...)
		}
		w.run()
		w.answerCommands()
		w.stamp()
	}
	w.run()
}

func (w *chaos) item(flags model.Flags) model.Item {
	w.tags++
	item := model.Item{Flags: flags, Key: w.rng.Uint64N(100), Tag: firstTag + w.tags - 1, Payload: make([]byte, w.rng.IntN(100))}
	if w.rng.IntN(2) == 0 {
		item.Flags |= model.FlagJSON
		item.Payload = []byte([]string{`{"a":[1,2]}`, `3.5`, `{`}[w.rng.IntN(3)])
	}
	return item
}

func (w *chaos) answerCommands() {
	for _, out := range w.outputs[w.answered:] {
		if out.Reservation != 0 && w.rng.IntN(5) > 0 {
			item := w.item(model.FlagLast)
			item.Reservation, item.Command = out.Reservation, out.Number
			w.results(model.CellID(out.Cell), item)
		}
	}
	w.answered = len(w.outputs)
}

func (w *chaos) stamp() {
	for _, in := range w.crossings[w.stamped:] {
		if in.Cell != model.Grid {
			w.push(in)
			continue
		}
		for _, request := range requestsOf(w.t, in) {
			w.consider(model.CellID(in.Source), request)
		}
	}
	w.stamped = len(w.crossings)
}

func (w *chaos) consider(id model.CellID, request *journalpb.Request) {
	if request.GetIdle() != nil {
		w.plan(id, &journalpb.Decision{Kind: &journalpb.Decision_Drained{Drained: true}})
	}
	for _, kept := range request.GetKeep().GetIds() {
		w.plan(id, &journalpb.Decision{Kind: &journalpb.Decision_Returned{Returned: kept}})
	}
	for _, book := range grid.BooksOf(request) {
		w.answerBooking(id, book)
	}
}

func (w *chaos) answerBooking(id model.CellID, book *journalpb.Book) {
	if w.rng.IntN(5) == 0 {
		w.plan(id, &journalpb.Decision{Kind: &journalpb.Decision_Waiting{Waiting: &journalpb.Waiting{Id: book.Id, Device: "p/q"}}})
	}
	if w.rng.IntN(4) == 0 {
		reasons := []reprisev1.Reason{reprisev1.Reason_REASON_WINDOW_MISSED, reprisev1.Reason_REASON_NO_SUCH_DEVICE}
		w.plan(id, &journalpb.Decision{Kind: &journalpb.Decision_Refused{Refused: &journalpb.Refused{Id: book.Id, Reason: reasons[w.rng.IntN(2)]}}})
		return
	}
	w.windows = append(w.windows, chaosWindow{id, book.Id})
	w.plan(id, &journalpb.Decision{Kind: &journalpb.Decision_Granted{Granted: &journalpb.Granted{
		Id: book.Id, Device: "p/q", Domain: reprisev1.Domain_DOMAIN_QUANTUM, Agent: uint32(agent),
		Start: int64(w.now), End: int64(w.now) + 4*book.Duration,
	}}})
}

// The tests that compare runs prove little unless the runs reach the rare paths.
func TestChaosReachesEveryKindOfEvent(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(10) {
		for _, b := range runChaos(t, seed).blocks {
			for _, r := range decode(t, b) {
				switch kind := r.Kind.(type) {
				case *reprisev1.Record_Delivery:
					seen[kind.Delivery.Kind.String()]++
				case *reprisev1.Record_Rejection:
					seen[kind.Rejection.Reason.String()]++
				case *reprisev1.Record_Escalation:
					seen[kind.Escalation.Action.String()+" "+kind.Escalation.Reason.String()]++
				}
			}
		}
	}
	for _, event := range []string{
		"MESSAGE_KIND_MESSAGE", "MESSAGE_KIND_RESULT", "MESSAGE_KIND_CLIENT", "MESSAGE_KIND_CALL", "MESSAGE_KIND_ANSWER",
		"MESSAGE_KIND_TIMEOUT", "MESSAGE_KIND_FAULT", "MESSAGE_KIND_FINISH", "MESSAGE_KIND_WINDOW", "MESSAGE_KIND_EXIT",
		"REASON_DOMAIN_BREACH", "REASON_JOB_ENDED", "REASON_LATE", "REASON_LINK_DOWN", "REASON_MALFORMED", "REASON_NO_SUCH_PROCESS",
		"REASON_RESERVATION_REVOKED", "REASON_UNKNOWN_RESERVATION", "REASON_WINDOW_ENDED",
		"ACTION_NOTIFY REASON_DEVICE_CRASH", "ACTION_RESTART REASON_LIMIT", "ACTION_RESTART REASON_PROGRAM_ERROR",
		"ACTION_TERMINATE REASON_CANCELLED", "ACTION_TERMINATE REASON_DEVICE_CRASH",
	} {
		if seen[event] < 10 {
			t.Errorf("%s came %d times", event, seen[event])
		}
	}
}
