package referee

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const sentIn, chained = 5, 10

var block = record.AppendSent(nil, &reprisev1.Sent{To: &reprisev1.Sent_Address{Address: 1}, Number: 1})

// patchy has that one block of each cell, which it cannot read before the cell's time.
type patchy struct {
	records.Source
	readableAt map[model.CellID]time.Time
}

func (patchy) Head(context.Context) (history.Head, error) { return history.Head{Chained: chained}, nil }

func (patchy) Await(ctx context.Context, _ model.Epoch) (history.Head, error) {
	<-ctx.Done()
	return history.Head{}, ctx.Err()
}

func (p patchy) CellDigests(_ context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	if time.Now().Before(p.readableAt[cell]) {
		return errors.New("no replica answers")
	}
	if from > sentIn || through < sentIn {
		return nil
	}
	return yield([]model.CellDigest{{Epoch: sentIn, Cell: cell, Digest: record.Digest(block)}})
}

func (patchy) Blocks(context.Context, []model.CellDigest, int) ([][]byte, error) {
	return [][]byte{block}, nil
}

type testNode struct {
	referee actor.Actor
	answers chan any
}

func (n *testNode) Spawn(_ actor.Port, start func(actor.Env) actor.Actor) { n.referee = start(nil) }

func (n *testNode) Post(_ actor.Addr, msg any) { n.answers <- msg }

func TestOnlyWhatWholeRecordsLackIsDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prompt, late, lost, ahead := model.CellOf(1, 0, 1), model.CellOf(2, 0, 1), model.CellOf(3, 0, 1), model.CellOf(4, 0, 1)
		began, node := time.Now(), &testNode{answers: make(chan any, 2)}
		src := patchy{readableAt: map[model.CellID]time.Time{late: began.Add(patience / 2), lost: began.Add(time.Hour)}}
		go Serve(t.Context(), node, src, slog.New(slog.DiscardHandler))
		synctest.Wait()
		send := func(cell model.CellID, epoch model.Epoch, off uint64) lane.Send {
			return lane.Send{Cell: cell, Epoch: epoch, Mark: record.SendMark(cell, slices.Collect(record.All(block))[0]) + off}
		}
		for _, c := range []struct {
			sends           []lane.Send
			denied, unknown []uint32
		}{
			{[]lane.Send{
				send(prompt, sentIn, 0), send(prompt, sentIn, 1), send(prompt, sentIn+1, 0), send(prompt, sentIn, 0),
				send(late, sentIn, 0), send(late, sentIn, 1), send(lost, sentIn, 0), send(lost, sentIn, 1),
			}, []uint32{1, 2, 5}, []uint32{6, 7}},
			{[]lane.Send{send(ahead, sentIn, 0), send(ahead, chained+1, 0)}, nil, []uint32{1}},
		} {
			asked := time.Now()
			for range 2 {
				node.referee.Receive(actor.Addr{}, &lane.Appeal{ID: 7, Sends: c.sends})
			}
			answer, _ := (<-node.answers).(*meshpb.Audited)
			if synctest.Wait(); answer.Id != 7 || !slices.Equal(answer.Denied, c.denied) || !slices.Equal(answer.Unknown, c.unknown) {
				t.Errorf("%v; want %v denied and %v unknown", answer, c.denied, c.unknown)
			}
			if took := time.Since(asked); took != patience || len(node.answers) > 0 {
				t.Errorf("the answer took %v, and %d more came", took, len(node.answers))
			}
		}
	})
}

// queue has one block, of commands that were queued together, and counts its reads.
type queue struct {
	patchy
	block []byte
	reads *atomic.Int64
}

func (q queue) CellDigests(_ context.Context, cell model.CellID, _, _ model.Epoch, yield func([]model.CellDigest) error) error {
	return yield([]model.CellDigest{{Epoch: sentIn, Cell: cell, Digest: record.Digest(q.block)}})
}

func (q queue) Blocks(context.Context, []model.CellDigest, int) ([][]byte, error) {
	q.reads.Add(1)
	return [][]byte{q.block}, nil
}

func TestQueuedCommandsCostOneReadAndNoWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell, node, src := model.CellOf(1, 0, 1), &testNode{answers: make(chan any)}, queue{reads: new(atomic.Int64)}
		for number := range uint64(100) {
			src.block = record.AppendSent(src.block, &reprisev1.Sent{To: &reprisev1.Sent_Reservation{Reservation: 1}, Number: number + 1})
		}
		var said strings.Builder
		go Serve(t.Context(), node, src, slog.New(slog.NewTextHandler(&said, nil)))
		denies := func(send lane.Send) bool {
			synctest.Wait()
			node.referee.Receive(actor.Addr{}, &lane.Appeal{ID: send.Mark, Sends: []lane.Send{send}})
			answer, _ := (<-node.answers).(*meshpb.Audited)
			if len(answer.Unknown) > 0 {
				t.Errorf("%v is unknown", send)
			}
			return len(answer.Denied) > 0
		}
		var mark uint64
		for packed := range record.All(src.block) {
			if mark = record.SendMark(cell, packed); denies(lane.Send{Cell: cell, Epoch: sentIn, Mark: mark}) {
				t.Fatal("a sound command is denied")
			}
		}
		if src.reads.Load() != 1 || strings.Count(said.String(), "level=") != 1 || strings.Contains(said.String(), "WARN") {
			t.Errorf("%d reads, and the log says %.200q", src.reads.Load(), said.String())
		}
		if !denies(lane.Send{Cell: cell, Epoch: sentIn, Mark: mark + 1}) || !denies(lane.Send{Cell: cell, Epoch: sentIn + 1, Mark: mark}) {
			t.Error("another command, or one of another epoch, is not denied")
		}
		if !strings.Contains(said.String(), "WARN") {
			t.Errorf("of denials, the log says %q", said.String())
		}
	})
}
