package grid

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These values are part of the semantics.
const (
	// A researcher may wait in spareLines more lines than there are devices. Each change of their use reorders all of those.
	spareLines = 128
	// Counting what is ahead costs several times as much as the rest of joining, so it is logged only for a part's first fewWaiters, and not past a longLine.
	fewWaiters, longLine = 16, 4096
	// A turn keeps others from its device from its grant, so it counts as leastTurn even if it is given back before it starts.
	leastTurn = turnNotice
)

// waiter is a request in the queue, for one device or for several at once.
type waiter struct {
	queue.Request
	part    *part
	books   []*journalpb.Book
	line    *line
	earmark *earmark
}

func waiterOf(r *queue.Request) *waiter {
	if r == nil {
		return nil
	}
	return r.Value.(*waiter)
}

func priceOfWaiter(books []*journalpb.Book) (bytes int64) {
	for _, book := range books {
		bytes += windowBytes + priceOfNames(book.Avoid) + priceOfNames(book.Needs.GetGates()) + priceOfNames(book.Needs.GetProviders())
	}
	return bytes
}

// userOf returns the account whose use orders a job's requests.
func (g *Grid) userOf(j *job) *queue.Account {
	if !j.user.In(j.project) {
		j.user = g.order.User(j.project, j.info.Owner)
	}
	return j.user
}

// payingUser returns the account that a turn was counted in.
func (g *Grid) payingUser(r *reservation) *queue.Account {
	if j := r.part.job; int(r.payer) < len(j.payers) {
		return g.order.User(j.payers[r.payer], j.info.Owner)
	}
	return g.userOf(r.part.job)
}

// enqueue takes a request that is to wait for its turn.
func (g *Grid) enqueue(in *input, p *part, books []*journalpb.Book) {
	if !wellFormed(p, books) {
		g.reject(in, reprisev1.Reason_REASON_MALFORMED)
		return
	}
	j, l := p.job, g.lineFor(books, p.job.apart)
	if j.refusal = g.checkWaiter(p, books, l); j.refusal != accepted {
		g.refuse(&reservation{part: p, id: books[0].Id}, books[0], j.refusal)
		return
	}
	w := g.addWaiter(p, books, l)
	g.drawFreed(j)
	for _, book := range books {
		if d := g.device(book.Device); d != nil {
			g.joinFaults(j, d)
		}
	}
	event := g.rankedEvent(reprisev1.QueueEvent_KIND_JOINED, w)
	event.Wants, event.Length, event.AtLeast = wantsOf(books), int64(w.Length), int64(w.Least)
	event.Priority, event.Deadline, event.Since = w.Priority, int64(w.Deadline), int64(w.Since)
	if p.waiters.Len() <= fewWaiters && l.Len() <= longLine {
		event.Ahead, _ = g.ahead(w)
	}
	g.recordQueue(p, event)
}

func (g *Grid) checkWaiter(p *part, books []*journalpb.Book, l *line) reprisev1.Reason {
	j := p.job
	if !mayWait(books) {
		return reprisev1.Reason_REASON_MALFORMED
	}
	if reason := g.check(&reservation{part: p}, books[0]); reason != accepted {
		return reason
	}
	switch g.choosePayer(j); {
	case l.Len() == 0 && !l.servable():
		return reprisev1.Reason_REASON_NO_SUCH_DEVICE
	case l.Len() == 0 && g.userOf(j).Lines() >= spareLines+len(g.offeredDevices()), !g.findRoom(j.id, j.account, priceOfWaiter(books)):
		return reprisev1.Reason_REASON_LIMIT
	}
	return accepted
}

// mayWait reports whether a request asks for nothing that only the calendar gives. Its books that name no device
// must be equally particular, or the choice for one could leave another with none.
func mayWait(books []*journalpb.Book) bool {
	var unnamed *journalpb.Book
	for _, book := range books {
		forCalendar := book.Queued == nil || book.At != 0 || book.Movable || book.Awaited || book.MayAwait || book.Resume != nil
		if forCalendar || book.Duration != books[0].Duration || leastOf(book) <= 0 || len(books) > 1 && book.AtLeast != 0 {
			return false
		}
		if book.Device != "" {
			continue
		}
		if unnamed != nil && (!slices.Equal(book.Avoid, unnamed.Avoid) || !proto.Equal(book.Needs, unnamed.Needs)) {
			return false
		}
		unnamed = book
	}
	return true
}

func (g *Grid) addWaiter(p *part, books []*journalpb.Book, l *line) *waiter {
	book, w := books[0], &waiter{part: p, books: books, line: l}
	w.Request = queue.Request{
		Length: model.Time(book.Duration), Least: leastOf(book), Priority: book.Queued.Priority, Deadline: model.Time(book.Queued.Deadline),
		Since: model.Time(book.Queued.Since), Cell: p.cell, FirstID: book.Queued.FirstId, ID: book.Id, Value: w,
	}
	if l.Len() == 0 {
		g.openLine(l)
	}
	g.order.Add(&l.Line, g.userOf(p.job), &w.Request)
	for _, book := range books {
		p.waiters.Set(book.Id, w)
	}
	p.job.account.add(priceOfWaiter(books))
	return w
}

func (g *Grid) removeWaiter(w *waiter) {
	if g.preserve(w.part); w.earmark != nil {
		w.earmark.drop()
	}
	if g.order.Remove(&w.Request); w.line.Len() == 0 {
		g.closeLine(w.line)
	}
	for _, book := range w.books {
		w.part.waiters.Delete(book.Id)
	}
	w.part.job.account.add(-priceOfWaiter(w.books))
}

func (g *Grid) withdrawWaiter(w *waiter) {
	g.removeWaiter(w)
	g.recordQueue(w.part, &reprisev1.QueueEvent{Kind: reprisev1.QueueEvent_KIND_LEFT, Id: w.ID})
}

// firstWaiterIDs returns the lowest ids of a part's requests in the queue.
func (p *part) firstWaiterIDs(most int) (ids []uint64) {
	p.waiters.Scan(func(id uint64, _ *waiter) bool {
		if len(ids) < most {
			ids = append(ids, id)
		}
		return len(ids) < most
	})
	return ids
}

// followMembers moves each request to the project that would pay for it now, if members have changed in this epoch.
func (g *Grid) followMembers() {
	if !g.out.membersChanged {
		return
	}
	g.out.membersChanged = false
	for _, l := range g.lines.Values() {
		for _, w := range l.waiters() {
			j := w.part.job
			g.preserveJob(j)
			if g.choosePayer(j); g.userOf(j) != w.User() {
				g.order.Remove(&w.Request)
				g.order.Add(&l.Line, g.userOf(j), &w.Request)
			}
		}
	}
}

// countUse follows the end of a window, or of its use. A turn was counted in full when it was granted.
func (g *Grid) countUse(r *reservation) {
	if r.kept || r.waits && r.kind != turn || !g.Rules().QueuesFairly() {
		return
	}
	j, used := r.part.job, r.device.agent.gaps.outside(r.Within(spans.Span{End: g.now()}))
	if r.kind == turn {
		g.order.EndTurn(g.payingUser(r), r.Start, r.Length(), max(used, leastTurn))
	} else if used > 0 {
		g.order.Charge(g.userOf(j), used, g.now())
	}
}

func (g *Grid) rankedEvent(kind reprisev1.QueueEvent_Kind, w *waiter) *reprisev1.QueueEvent {
	project, researcher := g.order.Ranks(w.User())
	return &reprisev1.QueueEvent{
		Kind: kind, Id: w.ID, Project: w.part.job.project, Researcher: w.part.job.info.Owner, ProjectUse: int64(project), ResearcherUse: int64(researcher),
		Express: w.Express(),
	}
}

func (g *Grid) recordQueue(p *part, event *reprisev1.QueueEvent) {
	event.Job, event.Part = uint64(p.cell.Job()), uint32(p.cell.Part())
	g.record(&reprisev1.Record{Kind: &reprisev1.Record_Queue{Queue: event}})
}

// withWindows adds the devices and the time of some windows to an event.
func withWindows(event *reprisev1.QueueEvent, group []*reservation) *reprisev1.QueueEvent {
	for _, r := range group {
		event.Devices, event.Start, event.End = append(event.Devices, r.device.name), int64(r.Start), int64(r.End)
	}
	return event
}
