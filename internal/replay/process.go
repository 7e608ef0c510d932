package replay

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/cell"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	pipeBuffer = 64 << 10
	// maxMessage is protobuf's own limit. A setup holds whole checkpoints.
	maxMessage = 1<<31 - 1
)

func readMessage(r *bufio.Reader, m proto.Message) error {
	return protodelim.UnmarshalOptions{MaxSize: maxMessage}.UnmarshalFrom(r, m)
}

// ServeWorker is the whole of a worker process: it takes orders from the replay
// that started it, and returns when that closes its input.
func ServeWorker(in io.Reader, out io.Writer) error {
	threads := newPool(1)
	defer threads.close()
	s := newScheduler(context.Background(), threads)
	defer s.stop()
	writer := bufio.NewWriterSize(out, pipeBuffer)
	w := newWorker(new(cell.Programs), func(result *journalpb.ReplayResult) {
		_, err := protodelim.MarshalTo(writer, result)
		if err = errors.Join(err, writer.Flush()); err != nil {
			s.fail(fmt.Errorf("answer the replay: %w", err))
		}
	})
	st := s.add(w.step)
	reader := bufio.NewReaderSize(in, pipeBuffer)
	for first := true; s.ctx.Err() == nil; first = false {
		order := new(journalpb.ReplayOrder)
		if err := readMessage(reader, order); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("this command is only for a replay to start, and its input is no order: %w", err)
		}
		if first && order.GetSetup().GetSplit() == 0 {
			return errors.New("this command is only for a replay to start, and its input does not begin with a setup")
		}
		st.post(func() { w.take(order) })
	}
	return context.Cause(s.ctx)
}

// startLocal runs a worker on a station, and returns the way to send it orders.
func startLocal(s *scheduler, w *worker) func(*journalpb.ReplayOrder) {
	st := s.add(w.step)
	return func(order *journalpb.ReplayOrder) { st.enqueue(func() { w.take(order) }, len(order.Crossings) > 0) }
}

// startProcess is startLocal for a worker in a process, which ends with the scheduler.
func startProcess(s *scheduler, command []string, receive func(*journalpb.ReplayResult)) (func(*journalpb.ReplayOrder), error) {
	process := exec.CommandContext(s.ctx, command[0], command[1:]...)
	process.Stderr = os.Stderr
	// A worker runs and reads on one thread each. Hundreds of them must not each collect garbage on every core.
	process.Env = append(os.Environ(), "GOMAXPROCS=2")
	stdin, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	stdout, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	s.running.Go(func() {
		for reader := bufio.NewReaderSize(stdout, pipeBuffer); ; {
			result := new(journalpb.ReplayResult)
			if err := readMessage(reader, result); err != nil {
				_ = process.Process.Kill() // it has usually ended already
				_ = process.Wait()         // its state is reported below
				s.fail(fmt.Errorf("worker process %d stopped answering (%v), so run the replay again: %w",
					process.Process.Pid, process.ProcessState, err))
				return
			}
			receive(result)
			s.settle(int(result.Settled))
		}
	})

	// A failed write means that the process is gone, which the reader above reports with its cause.
	writer := bufio.NewWriterSize(stdin, pipeBuffer)
	st := s.add(func() bool {
		_ = writer.Flush()
		return false
	})
	return func(order *journalpb.ReplayOrder) {
		s.begin(1)
		st.post(func() { _, _ = protodelim.MarshalTo(writer, order) })
	}, nil
}
