package cluster

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

// A job wakes by a timer in epoch 3, and gets 1 MB of results in epoch 10. The replica that is read fails inside
// that epoch. The next one has yet to index it, and does so a moment later.
func TestASparseTapeSurvivesAChangeOfReplica(t *testing.T) {
	for name, behind := range map[string]bool{"current": false, "behind": true} {
		t.Run(name, func(t *testing.T) {
			script := &historytest.Script{Lane: 1}
			cell, early := script.Cell(1), 0
			var want []uint64
			add := func(in model.Input) { script.Entries = append(script.Entries, in.Append(nil)) }
			for epoch := model.Epoch(1); epoch <= 13; epoch++ {
				add(model.Seal{Epoch: epoch, Time: historytest.TimeOf(epoch), Lanes: 1, Semantics: 2}.Input(model.KindMarker))
				switch epoch {
				case 5:
					cells := model.AppendDigests(nil, model.CellDigest{Epoch: 3, Cell: cell})
					add(model.Input{Kind: model.KindDigests, Body: model.Marshal(&journalpb.Digests{FromEpoch: 1, ThroughEpoch: 4, Cells: cells})})
				case 8:
					early = len(script.Entries)
				case 10:
					for seq := uint64(1); seq <= 10; seq++ {
						add(model.Input{Kind: model.KindResults, Cell: cell, Source: 9, Seq: seq, Epoch: epoch, Body: slices.Repeat([]byte{byte(seq)}, 100<<10)})
						want = append(want, seq)
					}
				}
			}
			nodes, src := startNodes(t)
			nodes[0].journal.Topology().Semantics = 2
			if _, err := src.Head(t.Context()); err != nil {
				t.Fatal(err)
			}
			order := src.replicas(1)
			at := func(i int) *testNode {
				return nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return n.server.URL == order[i].url })]
			}
			first, second := at(0), at(1)
			first.load(t, script, 1)
			first.fault = func(_ context.Context, piece int) error {
				if piece > 1 {
					return errors.New("this node is stopping")
				}
				return nil
			}
			if !behind {
				early = len(script.Entries)
			}
			second.load(t, &historytest.Script{Lane: 1, Entries: script.Entries[:early]}, 1)
			var caughtUp atomic.Bool
			second.fault = func(context.Context, int) error {
				if !caughtUp.Swap(true) {
					second.journal.Append(1, script.Entries[early:]...)
				}
				return nil
			}
			var got []uint64
			err := src.SparseTape(t.Context(), cell, 1, 12, func(inputs []byte) error {
				if err := model.Validate(inputs); err != nil {
					return err
				}
				for in := range model.Inputs(inputs) {
					if in.Kind == model.KindResults {
						got = append(got, in.Seq)
					}
				}
				return nil
			})
			if err != nil || !slices.Equal(got, want) {
				t.Errorf("got the results %v and error %v; want %v", got, err, want)
			}
		})
	}
}
