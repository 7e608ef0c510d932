package replay

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Opener returns the history that Options.Origin describes. It may release it when the context ends.
type Opener func(ctx context.Context, origin []byte) (history.Source, error)

// outpost is a machine that reads its own lanes. To the replay it is one worker, which is sent only markers,
// decisions, and the crossings of machines that cannot reach it. It deals its shards to workers of its own.
type outpost struct {
	scheduler *scheduler
	reader    *reader
	// dealer's station is the outpost's too.
	dealer *dealer
	// machines deals the shards to all the machines of the stretch.
	machines deal
	peers    *peers
	locals   []*worker
	opening  *seam

	// read holds the epochs whose markers the replay has yet to send, and markers those that have yet to be read.
	read    []epochInputs
	markers [][]byte
	// ahead is what has been read, and needed the epoch that must be verified before more is.
	ahead   lead
	needed  model.Epoch
	limit   int
	reading bool

	mutex sync.Mutex
	// unsent gathers the results while the connection is busy.
	unsent *journalpb.ReplayResult
	news   chan struct{}
	// complete is by worker, and its last is how far the dealer has matched.
	complete []model.Epoch
	// taken counts the orders that are not yet settled.
	taken uint32
}

// serveOutpost runs the assignment in the first order until next fails, which is how a replay hangs up.
func serveOutpost(s *scheduler, first *journalpb.ReplayOrder, open Opener, next func() (*journalpb.ReplayOrder, error), out io.Writer) {
	o := &outpost{scheduler: s, unsent: new(journalpb.ReplayResult), news: make(chan struct{}, 1), taken: 1}
	o.peers = newPeers(s, int(first.Assignment.Machines), func(crossings []byte) { o.deliver(crossings) }, o.fail)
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
			o.dealer.station.post(func() { o.take(order) })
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
	o.reader = (&reader{src: src, head: head, patient: a.Patient}).span(from, model.Epoch(a.Through))
	o.machines, o.limit = dealToMachines(o.reader.dataLanes()*model.ShardsPerLane, int(a.Machines)), int(a.Setup.GetKeptBytes())
	first, end := o.machines.runOf(int(a.Machine))
	own := dealRound(first, end, sharesFor(Options{Workers: runtime.GOMAXPROCS(0)}))
	o.reader.only(own, false)
	// A replica may trail the one that listed the checkpoint, which this makes the source see too.
	if _, err := src.Checkpoints(ctx); err != nil {
		return err
	}
	setups, outboxes, err := own.load(ctx, o.reader, a.Setup)
	if err != nil {
		return err
	}
	o.dealer, o.complete = newDealer(o.reader, make([]func(*journalpb.ReplayOrder), len(setups)), o.matched), make([]model.Epoch, len(setups)+1)
	o.dealer.station = o.scheduler.add(o.step)
	programs := new(cell.Programs)
	for w, setup := range setups {
		local := newWorker(programs, func(result *journalpb.ReplayResult) { o.receive(w, result) })
		local.seamed = a.Seamed
		o.locals, o.dealer.workers[w] = append(o.locals, local), startLocal(o.scheduler, local)
		o.dealer.workers[w](&journalpb.ReplayOrder{Setup: setup})
	}
	o.opening = newSeam()
	for _, outbox := range outboxes {
		o.opening.addOutbox(outbox)
		o.route(outbox)
	}
	if a.Pass == nil {
		return nil
	}
	address, err := o.peers.listen(a.Pass, a.Landmarks)
	o.report(func(unsent *journalpb.ReplayResult) { unsent.Address = &address })
	return err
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
	for s, writer, beat := o.scheduler, bufio.NewWriterSize(out, pipeBuffer), time.Tick(beatEvery); ; {
		due := false
		select {
		case <-beat:
			due = true
		case <-o.news:
		case <-s.changed:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
		o.mutex.Lock()
		result := o.unsent
		if o.unsent = new(journalpb.ReplayResult); o.peers.atRest(result) {
			result.Settled, o.taken = o.taken, 0
		}
		o.mutex.Unlock()
		if proto.Size(result) == 0 && !due {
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
	o.dealer.take(order)
	o.peers.dial(order.Peers)
	o.markers = append(o.markers, order.Inputs...)
	for _, send := range o.dealer.workers {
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

// step deals the epochs that are both read and sealed, and reads on.
func (o *outpost) step() (more bool) {
	for ; len(o.read) > 0 && len(o.markers) > 0; o.read, o.markers = o.read[1:], o.markers[1:] {
		e := o.read[0]
		var marker model.Input
		_, err := marker.Read(o.markers[0])
		if err == nil {
			e.seal, err = marker.Seal()
		}
		if err == nil {
			err = o.reader.check(&e)
		}
		if err != nil {
			o.fail(err)
			return false
		}
		o.read[0], o.dealer.inputs = epochInputs{}, append(o.dealer.inputs, e)
	}
	if verified := o.dealer.verified; !o.reading && (verified+1 >= o.needed || o.reader.next <= verified+epochsAhead) {
		o.reading = true
		o.scheduler.begin(1)
		o.scheduler.running.Go(o.readChunk)
	}
	return o.dealer.step()
}

// readChunk runs beside the station. After the last chunk or a failure, reading stays set.
func (o *outpost) readChunk() {
	defer o.scheduler.settle(1)
	first := o.reader.next
	epochs, err := o.reader.read(o.scheduler.ctx)
	if err != nil {
		o.fail(err)
	} else if len(epochs) > 0 {
		o.dealer.station.post(func() {
			o.read, o.needed, o.reading = append(o.read, epochs...), o.ahead.add(first, o.reader.chunkBytes, o.limit), false
		})
	}
}

func (o *outpost) matched(epoch model.Epoch, misled bool) {
	result := &journalpb.ReplayResult{Complete: uint64(epoch)}
	if misled {
		result.Misled = uint64(epoch + 1)
	}
	o.receive(len(o.locals), result)
}

// receive runs on a worker's goroutine.
func (o *outpost) receive(worker int, result *journalpb.ReplayResult) {
	o.route(result.Crossings)
	if result.Complete == 0 && result.Misled == 0 && result.Error == "" && len(result.Blocks) == 0 && len(result.Stalls) == 0 {
		return
	}
	o.mutex.Lock()
	before, unsent := slices.Min(o.complete), o.unsent
	o.complete[worker] = max(o.complete[worker], model.Epoch(result.Complete))
	complete := slices.Min(o.complete)
	unsent.Complete, unsent.Digests = uint64(complete), append(unsent.Digests, result.Digests...)
	unsent.Blocks, unsent.Stalls = append(unsent.Blocks, result.Blocks...), append(unsent.Stalls, result.Stalls...)
	unsent.Misled, unsent.Error = cmp.Or(unsent.Misled, result.Misled), cmp.Or(unsent.Error, result.Error)
	o.mutex.Unlock()
	// The rest goes along with that, or when the machine comes to rest.
	if complete > before || result.Error != "" {
		signal(o.news)
	}
}

// route passes on the crossings of this machine's cells.
func (o *outpost) route(crossings []byte) {
	for _, p := range o.machines.sort(o.deliver(crossings)) {
		if p.to == nobody || !o.peers.send(p.to, p.packed) {
			o.report(func(unsent *journalpb.ReplayResult) { unsent.Crossings = append(unsent.Crossings, p.packed...) })
		}
	}
}

// deliver hands crossings to this machine's workers, and returns those that are for none of them.
func (o *outpost) deliver(crossings []byte) (others []byte) {
	for _, p := range o.dealer.deal.sort(crossings) {
		if p.to == nobody {
			others = p.packed
		} else {
			o.dealer.workers[p.to](&journalpb.ReplayOrder{Crossings: p.packed})
		}
	}
	return others
}
