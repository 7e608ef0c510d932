package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func apply(t *testing.T, l *Ledger, in model.Input) {
	t.Helper()
	if err := l.Apply(l.Index+1, in.Append(nil)); err != nil {
		t.Fatal(err)
	}
}

// pass applies markers one step apart, each settling the epoch before it if settle is set.
func pass(t *testing.T, l *Ledger, epochs int, step time.Duration, settle bool) {
	t.Helper()
	for range epochs {
		next := model.Seal{Epoch: l.Seal.Epoch + 1, Time: l.Seal.Time + model.Time(step), Lanes: 1, Settled: l.Seal.Settled}
		if settle {
			next.Settled = l.Seal.Epoch
		}
		apply(t, l, next.Input(model.KindMarker))
	}
}

func want(t *testing.T, l *Ledger, in model.Input, verdict Verdict) {
	t.Helper()
	if got := l.Streams.Judge(&in); got != verdict {
		t.Errorf("seq %d after %d in epoch %d is judged %d, not %d", in.Seq, in.Prev, in.Epoch, got, verdict)
	}
}

func TestSixNeverHidesALostFive(t *testing.T) {
	l := New(1)
	message := func(seq, acknowledged uint64) model.Input {
		return model.Input{Kind: model.KindClient, Cell: 1, Source: 9, Seq: seq, Prev: acknowledged}
	}
	pass(t, l, 1, time.Second, false)
	want(t, l, message(2, 0), Gap)
	for seq := range uint64(4) {
		apply(t, l, message(seq+1, 0))
	}
	want(t, l, message(4, 0), Duplicate)
	want(t, l, message(6, 5), Gap)
	want(t, l, message(5, 0), Next)

	pass(t, l, sweepEvery, RetryPeriod/sweepEvery/2, false)
	want(t, l, message(1, 0), Duplicate)
	pass(t, l, 2*sweepEvery, RetryPeriod/sweepEvery, false)
	if n := l.Streams.count(); n != 0 {
		t.Errorf("%d idle streams are still remembered", n)
	}
	want(t, l, message(6, 4), Gap)
	want(t, l, message(5, 4), Next)
}

func TestSettledCrossingsAreForgottenAndStayDuplicates(t *testing.T) {
	l := New(1)
	crossing := func(seq, previous uint64, epoch model.Epoch) model.Input {
		return model.Input{Kind: model.KindCrossing, Cell: 1, Source: 9, Seq: seq, Prev: previous, Epoch: epoch}
	}
	pass(t, l, 1, time.Hour, false)
	apply(t, l, crossing(1, 0, 1))
	pass(t, l, 2*sweepEvery, time.Hour, false)
	want(t, l, crossing(1, 0, 1), Duplicate)

	pass(t, l, 2*sweepEvery, time.Second, true)
	if n := l.Streams.count(); n != 0 {
		t.Errorf("%d settled streams are still remembered", n)
	}
	now := l.Seal.Epoch
	want(t, l, crossing(1, 0, 1), Duplicate)
	want(t, l, crossing(3, uint64(now), now), Gap)
	want(t, l, crossing(2, 1, now), Next)
}

func TestBalanceAndUploadsSurviveSaving(t *testing.T) {
	l := New(1)
	pass(t, l, 2, time.Second, false)
	sent := model.Input{Kind: model.KindCrossing, Cell: 1, Source: 9, Seq: 1, Epoch: 1, Check: 5}
	chunk := func(seq uint64) model.Input {
		return model.Input{Kind: model.KindChunk, Source: 3, Seq: seq, Body: model.Marshal(&journalpb.Chunk{Shard: 2, Epoch: 1, Total: 2})}
	}
	apply(t, l, sent)
	apply(t, l, chunk(1))
	if l.Balance(1) == 0 || l.Checkpoints[2] != nil {
		t.Fatalf("half way, the balance is %d and the checkpoint %v", l.Balance(1), l.Checkpoints[2])
	}
	loaded, err := Load(1, l.Save())
	if err != nil {
		t.Fatal(err)
	}
	for _, each := range []*Ledger{l, loaded} {
		apply(t, each, model.Input{Kind: model.KindDigests, Body: model.Marshal(&journalpb.Digests{FromEpoch: 1, ThroughEpoch: 1, Sent: []uint64{sent.Mark()}})})
		apply(t, each, chunk(2))
	}
	if loaded.Balance(1) != 0 || loaded.Checkpoints[2].GetEpoch() != 1 || !bytes.Equal(l.Save(), loaded.Save()) {
		t.Errorf("the balance is %d and the checkpoint %v, or the loaded ledger differs", loaded.Balance(1), loaded.Checkpoints[2])
	}
}

func TestADataLaneForgetsADivergenceOnceALaterEpochIsChained(t *testing.T) {
	l := New(1)
	mark := func(epoch, chained model.Epoch) {
		apply(t, l, model.Seal{Epoch: epoch, Lanes: 1, Semantics: 1, Chained: chained}.Input(model.KindMarker))
	}
	mark(1, 0)
	apply(t, l, model.Input{Kind: model.KindEviction, Body: model.Marshal(&journalpb.Divergence{Lane: 1, FromEpoch: 1, ThroughEpoch: 1})})
	if mark(2, 1); len(l.Divergences) != 1 {
		t.Fatal("it is forgotten before the control lane must have heard of it")
	}
	if mark(3, 2); len(l.Divergences) != 0 {
		t.Fatal("it is never forgotten")
	}
}
