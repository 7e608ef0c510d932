package replay

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history"
)

// Opener returns the history that Options.Origin describes. It may release it when the context ends.
type Opener func(ctx context.Context, origin []byte) (history.Source, error)

// outpost is a machine that reads its own lanes. To the replay it is one worker, which is sent
// only markers, decisions and other machines' crossings. It deals its shards to workers of its own.
type outpost struct {
	scheduler *scheduler
	station   *station
	deal      deal
	workers   []func(*journalpb.ReplayOrder)
	locals    []*worker
	opening   *seam

	// read has the chunks that the reader has ready, and inputs is the rest of the last one taken.
	read   chan []epochInputs
	inputs []epochInputs
	reader *reader
	// queue holds the epochs that are ordered and not yet dealt. next is the first of them.
	queue                []*journalpb.ReplayEpoch
	next, verified, told model.Epoch
	// ahead is what has been dealt, and needed the epoch that must be verified before more is.
	ahead  lead
	needed model.Epoch
	limit  int

	mutex sync.Mutex
	// unsent gathers the results while the connection is busy.
	unsent   *journalpb.ReplayResult
	news     chan struct{}
	complete []model.Epoch
	// taken counts the orders that are not yet settled.
	taken uint32
}

// serveOutpost runs the assignment in the first order until next fails, which is how a replay hangs up.
func serveOutpost(s *scheduler, first *journalpb.ReplayOrder, open Opener, next func() (*journalpb.ReplayOrder, error), out io.Writer) {
	o := &outpost{scheduler: s, read: make(chan []epochInputs, 1), unsent: new(journalpb.ReplayResult), news: make(chan struct{}, 1), taken: 1}
	s.begin(1)
	s.running.Go(func() { s.fail(o.answer(out, first.Worker)) })
	if err := o.start(first.Assignment, open); err != nil {
		// The replay hangs up on hearing why.
		for o.fail(err); s.ctx.Err() == nil; {
			if _, closed := next(); closed != nil {
				return
			}
		}
		return
	}
	s.settle(1)
	for order, err := next(); err == nil && s.ctx.Err() == nil; order, err = next() {
		o.mutex.Lock()
		s.begin(1)
		o.taken++
		o.mutex.Unlock()
		if o.deliver(order.Crossings); len(order.Crossings) == 0 {
			o.station.post(func() { o.take(order) })
		}
		s.settle(1)
	}
}

func (o *outpost) start(a *journalpb.ReplayAssignment, open Opener) error {
	ctx := o.scheduler.ctx
	src, err := open(ctx, a.Origin)
	if err != nil {
		return fmt.Errorf("open the history: %w", err)
	}
	from := model.Epoch(a.Setup.GetFrom())
	head := history.Head{Topology: a.Topology, Divergences: a.Divergences}
	o.reader = (&reader{src: src, head: head}).span(from, model.Epoch(a.Through))
	o.deal = dealRound(int(a.FirstShard), int(a.EndShard), sharesFor(Options{Workers: runtime.GOMAXPROCS(0)}))
	o.reader.only(o.deal, false)
	o.next, o.verified, o.told, o.limit = from+1, from, from, int(a.Setup.GetKeptBytes())
	// A replica may trail the one that listed the checkpoint, which this makes the source see too.
	if _, err := src.Checkpoints(ctx); err != nil {
		return err
	}
	setups, outboxes, err := o.deal.load(ctx, o.reader, a.Setup)
	if err != nil {
		return err
	}
	o.station, o.complete = o.scheduler.add(o.step), make([]model.Epoch, len(setups))
	programs := new(cell.Programs)
	for w, setup := range setups {
		local := newWorker(programs, func(result *journalpb.ReplayResult) { o.receive(w, result) })
		local.seamed = a.Seamed
		o.locals, o.workers = append(o.locals, local), append(o.workers, startLocal(o.scheduler, local))
		o.workers[w](&journalpb.ReplayOrder{Setup: setup})
	}
	o.opening = newSeam()
	for _, outbox := range outboxes {
		o.opening.addOutbox(outbox)
		o.route(outbox)
	}
	o.scheduler.running.Go(o.readAhead)
	return nil
}

func (o *outpost) readAhead() {
	defer close(o.read)
	for ctx := o.scheduler.ctx; ; {
		epochs, err := o.reader.read(ctx)
		if err != nil {
			o.fail(err)
		}
		if len(epochs) == 0 {
			return
		}
		select {
		case o.read <- epochs:
		case <-ctx.Done():
			return
		}
	}
}

func (o *outpost) fail(err error) {
	o.report(func(unsent *journalpb.ReplayResult) {
		if unsent.Error == "" {
			unsent.Error = err.Error()
		}
	})
}

// report changes what is to be sent next.
func (o *outpost) report(change func(unsent *journalpb.ReplayResult)) {
	o.mutex.Lock()
	change(o.unsent)
	o.mutex.Unlock()
	signal(o.news)
}

// answer sends results until that fails. Orders are settled only when the whole
// machine is at rest, since its workers give each other work that the replay does not count.
func (o *outpost) answer(out io.Writer, number uint32) error {
	for s, writer := o.scheduler, bufio.NewWriterSize(out, pipeBuffer); ; {
		select {
		case <-o.news:
		case <-s.changed:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
		o.mutex.Lock()
		result := o.unsent
		if o.unsent = new(journalpb.ReplayResult); s.underWay.Load() == 0 {
			result.Settled, o.taken = o.taken, 0
		}
		o.mutex.Unlock()
		if proto.Size(result) == 0 {
			continue
		}
		result.Worker = number
		if _, err := protodelim.MarshalTo(writer, result); err != nil {
			return err
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}

// take runs on the station, like step.
func (o *outpost) take(order *journalpb.ReplayOrder) {
	o.verified, o.queue = max(o.verified, model.Epoch(order.Verified)), append(o.queue, order.Epochs...)
	for _, send := range o.workers {
		if order.Explain != 0 {
			send(&journalpb.ReplayOrder{Explain: order.Explain})
		}
	}
	if order.Seams {
		// The replay asks only when all is at rest.
		closing := newSeam()
		closing.addWorkers(o.locals, o.opening)
		o.report(func(unsent *journalpb.ReplayResult) {
			unsent.Opening, unsent.Closing = o.opening.encode(), closing.encode()
		})
	}
}

// step deals the next epochs, with their lanes' inputs.
func (o *outpost) step() (more bool) {
	var batch []dispatch
	for len(batch) < epochsPerOrder && len(o.queue) > 0 && (o.verified+1 >= o.needed || o.next <= o.verified+epochsAhead) {
		d, err := o.join(o.queue[0])
		if err != nil {
			o.fail(err)
			o.queue = nil
			return false
		}
		batch, o.queue[0], o.queue = append(batch, d), nil, o.queue[1:]
	}
	if len(batch) > 0 || o.verified > o.told {
		o.told = o.verified
		order(o.workers, batch, o.told)
	}
	return len(batch) == epochsPerOrder
}

// join adds what has been read of an epoch to its marker and decisions.
func (o *outpost) join(ordered *journalpb.ReplayEpoch) (dispatch, error) {
	if len(o.inputs) == 0 {
		if o.inputs = <-o.read; len(o.inputs) == 0 {
			return dispatch{}, fmt.Errorf("epoch %d could not be read", o.next)
		}
	}
	e, d := o.inputs[0], dispatch{marker: ordered.Inputs[0], decisions: make([][]byte, len(o.workers))}
	o.needed = o.ahead.add(o.next, e.size(), o.limit)
	o.inputs[0], o.inputs, o.next = epochInputs{}, o.inputs[1:], o.next+1
	var marker model.Input
	_, err := marker.Read(d.marker)
	if err == nil {
		e.seal, err = marker.Seal()
	}
	if err == nil {
		err = o.reader.check(&e)
	}
	for in := range model.Inputs(ordered.Inputs[1]) {
		o.deal.addDecision(d.decisions, in)
	}
	d.lanes = e.lanes
	return d, err
}

// receive runs on a worker's goroutine.
func (o *outpost) receive(worker int, result *journalpb.ReplayResult) {
	o.route(result.Crossings)
	if result.Complete == 0 && result.Error == "" && len(result.Blocks) == 0 && len(result.Stalls) == 0 {
		return
	}
	o.report(func(unsent *journalpb.ReplayResult) {
		o.complete[worker] = max(o.complete[worker], model.Epoch(result.Complete))
		unsent.Complete, unsent.Digests = uint64(slices.Min(o.complete)), append(unsent.Digests, result.Digests...)
		unsent.Blocks, unsent.Stalls = append(unsent.Blocks, result.Blocks...), append(unsent.Stalls, result.Stalls...)
		if unsent.Error == "" {
			unsent.Error = result.Error
		}
	})
}

// route passes on the crossings of this machine's cells.
func (o *outpost) route(crossings []byte) {
	if others := o.deliver(crossings); len(others) > 0 {
		o.report(func(unsent *journalpb.ReplayResult) { unsent.Crossings = append(unsent.Crossings, others...) })
	}
}

// deliver hands crossings to this machine's workers, and returns those that are for none of them.
func (o *outpost) deliver(crossings []byte) (others []byte) {
	for _, p := range o.deal.sort(crossings) {
		if p.to == nobody {
			others = p.packed
		} else {
			o.workers[p.to](&journalpb.ReplayOrder{Crossings: p.packed})
		}
	}
	return others
}
