package replay

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	pipeBuffer = 256 << 10
	// maxMessage is protobuf's own limit. A setup holds whole checkpoints.
	maxMessage = 1<<31 - 1
)

func readMessage(r *bufio.Reader, m proto.Message) error {
	return protodelim.UnmarshalOptions{MaxSize: maxMessage}.UnmarshalFrom(r, m)
}

// outbox writes messages on a goroutine of its own, so that no station waits for a network.
type outbox struct {
	mutex sync.Mutex
	// Crossings overtake epochs, which are large and sent well ahead.
	urgent, ordinary []proto.Message
	filled           chan struct{}
}

func newOutbox() *outbox { return &outbox{filled: make(chan struct{}, 1)} }

func (o *outbox) put(m proto.Message, urgent bool) {
	o.mutex.Lock()
	if urgent {
		o.urgent = append(o.urgent, m)
	} else {
		o.ordinary = append(o.ordinary, m)
	}
	o.mutex.Unlock()
	signal(o.filled)
}

func (o *outbox) take() proto.Message {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return takeFirst(&o.urgent, &o.ordinary)
}

// drain returns when a write fails or the context ends. At each beat, if there are any, it sends an empty result.
func (o *outbox) drain(ctx context.Context, out io.Writer, beat <-chan time.Time) error {
	for writer := bufio.NewWriterSize(out, pipeBuffer); ; {
		for m := o.take(); m != nil; m = o.take() {
			if _, err := protodelim.MarshalTo(writer, m); err != nil {
				return err
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		select {
		case <-o.filled:
		case <-beat:
			o.put(new(journalpb.ReplayResult), false)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ServeWorker runs cells for the replay at the other end, on all cores, and returns when that closes the input.
// It calls open if that replay has it read its own lanes.
func ServeWorker(in io.Reader, out io.Writer, open Opener) error {
	threads := newPool(threadsFor(MaxWorkers))
	defer threads.close()
	s := newScheduler(context.Background(), threads)
	defer s.stop()
	results, programs := newOutbox(), new(cell.Programs)
	workers := map[uint32]func(*journalpb.ReplayOrder){}
	for reader := bufio.NewReaderSize(in, pipeBuffer); s.ctx.Err() == nil; {
		order := new(journalpb.ReplayOrder)
		if err := readMessage(reader, order); err != nil && len(workers) > 0 || errors.Is(err, io.EOF) {
			// A replay that has its verdict hangs up at once. Any failure is for it to report.
			return nil //nolint:nilerr // See above.
		} else if err != nil {
			return fmt.Errorf("this command is only for a replay to start, and its input is no order: %w", err)
		}
		if len(workers) == 0 && order.Assignment != nil {
			serveOutpost(s, order, open, func() (*journalpb.ReplayOrder, error) {
				order := new(journalpb.ReplayOrder)
				return order, readMessage(reader, order)
			}, out)
			return nil
		} else if len(workers) == 0 {
			s.running.Go(func() { s.fail(fmt.Errorf("answer the replay: %w", results.drain(s.ctx, out, time.Tick(beatEvery)))) })
		}
		if number := order.Worker; workers[number] == nil {
			if order.GetSetup().GetSplit() == 0 {
				return errors.New("this command is only for a replay to start, and its input does not begin with a setup")
			}
			workers[number] = startLocal(s, newWorker(programs, func(result *journalpb.ReplayResult) {
				result.Worker = number
				results.put(result, false)
			}))
		}
		workers[order.Worker](order)
	}
	return nil
}

// startLocal runs a worker on a station, and returns the way to send it orders.
func startLocal(s *scheduler, w *worker) func(*journalpb.ReplayOrder) {
	st := s.add(w.step)
	return func(order *journalpb.ReplayOrder) { st.enqueue(func() { w.take(order) }, awaited(order)) }
}

// awaited reports whether a cell is likely to be waiting for an order.
func awaited(order *journalpb.ReplayOrder) bool {
	return len(order.Crossings) > 0 || len(order.Decisions) > 0 || order.Decided > 0
}

// link leads to the workers of another process. It ends with the scheduler.
type link struct {
	scheduler *scheduler
	orders    *outbox
}

func openLink(s *scheduler, machine Machine, name string, receive func(worker int, result *journalpb.ReplayResult)) (*link, error) {
	conn, err := machine(s.ctx)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	conn = watch(conn, func() {
		s.fail(fmt.Errorf("%s has been silent for %v; check that machine, and run the replay again", name, longestSilence))
	})
	l, hangUp := &link{s, newOutbox()}, sync.OnceValue(conn.Close)
	context.AfterFunc(s.ctx, func() { _ = hangUp() })
	// A failed write means that the process is gone, which the reader reports with its cause.
	s.running.Go(func() { _ = l.orders.drain(s.ctx, conn, nil) })
	s.running.Go(func() {
		for reader := bufio.NewReaderSize(conn, pipeBuffer); ; {
			result := new(journalpb.ReplayResult)
			if err := readMessage(reader, result); err != nil {
				s.fail(fmt.Errorf("%s stopped answering, so run the replay again: %w", name, errors.Join(err, hangUp())))
				return
			}
			receive(int(result.Worker), result)
			s.settle(int(result.Settled))
		}
	})
	return l, nil
}

// to returns the way to send one worker its orders.
func (l *link) to(worker int) func(*journalpb.ReplayOrder) {
	return func(order *journalpb.ReplayOrder) {
		l.scheduler.begin(1)
		order.Worker = uint32(worker)
		l.orders.put(order, awaited(order) || order.Setup != nil || order.Assignment != nil)
	}
}
