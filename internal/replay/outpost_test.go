package replay_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// outposts returns options for that many machines, which read what open gives them.
func outposts(t *testing.T, count int, open func() history.Source) replay.Options {
	return replay.Options{Origin: []byte("here"), Machines: machines(t, count, func(_ context.Context, origin []byte) (history.Source, error) {
		if string(origin) != "here" {
			return nil, errors.New("no such place")
		}
		return open(), nil
	})}
}

// lanesRead notes which lanes are read.
type lanesRead struct {
	history.Source
	lanes sync.Map
}

func (l *lanesRead) Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func([]byte) error) error {
	l.lanes.Store(lane, true)
	return l.Source.Lane(ctx, lane, from, through, carried, yield)
}

func (l *lanesRead) list() (lanes []model.LaneID) {
	for lane := range l.lanes.Range {
		lanes = append(lanes, lane.(model.LaneID))
	}
	return lanes
}

func TestEachMachineReadsOnlyItsOwnLane(t *testing.T) {
	j := eventful(t, 2)
	readers := make(chan *lanesRead, 3)
	options := outposts(t, 3, func() history.Source {
		r := &lanesRead{Source: j}
		readers <- r
		return r
	})
	own := &lanesRead{Source: j}
	options.From, options.Through, options.WithoutCarried = 120, 160, true
	report, err := replay.Grid(t.Context(), own, options)
	if err != nil || report.Hash != j.EpochHashes[160] {
		t.Fatalf("%+v, %v", report, err)
	}
	seen := map[model.LaneID]bool{}
	for _, r := range []*lanesRead{own, <-readers, <-readers, <-readers} {
		if lanes := r.list(); len(lanes) != 1 || seen[lanes[0]] || (lanes[0] == model.ControlLane) != (r == own) {
			t.Fatalf("one read the lanes %v", lanes)
		}
		seen[r.list()[0]] = true
	}
}

func TestMachinesRunStretchesSideBySide(t *testing.T) {
	j := eventful(t, 2)
	for count, stretches := range map[int]int{1: 1, 2: 2, 5: 5, 13: 6} {
		if report := verify(t, j, outposts(t, count, func() history.Source { return j })); report.Stretches != stretches {
			t.Errorf("%d machines joined %d stretches, want %d", count, report.Stretches, stretches)
		}
	}
	// Only the seam can notice a crossing that two shards hold, and no stamp asks for.
	wrong := spoiled{j, func(lane model.LaneID, _ int, c *journalpb.ShardCheckpoint) error {
		if lane != model.ControlLane {
			c.Outbox = (&model.Input{Kind: model.KindCrossing, Source: 1 << 40, Body: []byte("x")}).Append(c.Outbox)
		}
		return nil
	}}
	if report := verify(t, j, outposts(t, 13, func() history.Source { return wrong })); report.Stretches != 3 {
		t.Errorf("%d stretches were joined across a wrong checkpoint", report.Stretches)
	}
}

func TestMachinesGiveTheVerdictOfOneThread(t *testing.T) {
	for name, alter := range map[string]func(*testing.T, *journaltest.Journal){
		"a message": func(t *testing.T, j *journaltest.Journal) { alterMessage(t, j) },
		"a stamp": func(t *testing.T, j *journaltest.Journal) {
			_, stamp := findInput(t, j, 2, 100, isCrossing)
			stamp.Check++
		},
	} {
		j := eventful(t, 2)
		alter(t, j)
		want, err := replay.Grid(t.Context(), j, replay.Options{})
		must(t, err)
		for _, count := range []int{1, 3, 14} {
			got, err := replay.Grid(t.Context(), j, outposts(t, count, func() history.Source { return j }))
			if err != nil || want.Divergence == nil || got.Divergence.String() != want.Divergence.String() || got.Hash != want.Hash {
				t.Errorf("%s, on %d machines: got %+v, %v; want %+v", name, count, got, err, want)
			}
		}
	}
}

type unreadable struct{ history.Source }

func (unreadable) Lane(context.Context, model.LaneID, model.Epoch, model.Epoch, bool, func([]byte) error) error {
	return errors.New("no route")
}

func TestAMachineThatCannotReadSaysWhy(t *testing.T) {
	j := eventful(t, 2)
	options := outposts(t, 2, func() history.Source { return unreadable{j} })
	for _, want := range []string{"no route", "no such place"} {
		if _, err := replay.Grid(t.Context(), j, options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		options.Origin = []byte("elsewhere")
	}
}
