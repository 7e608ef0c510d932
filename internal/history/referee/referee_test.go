package referee

import (
	"context"
	"errors"
	"log/slog"
	"slices"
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
