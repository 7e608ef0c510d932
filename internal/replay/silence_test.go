package replay_test

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
)

func TestASilentMachineIsNamed(t *testing.T) {
	j := eventful(t, 2)
	synctest.Test(t, func(t *testing.T) {
		silent := func(context.Context) (io.ReadWriteCloser, error) {
			near, _ := net.Pipe()
			return near, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := replay.Grid(ctx, j, replay.Options{Machines: append(machines(t, 1, nil), silent)})
		if err == nil || !strings.Contains(err.Error(), "process 2 of 2 has been silent") {
			t.Errorf("got %v", err)
		}
	})
}

type slowHistory struct{ history.Source }

func (s slowHistory) Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func([]byte) error) error {
	time.Sleep(5 * time.Minute)
	return s.Source.Lane(ctx, lane, from, through, carried, yield)
}

func TestAMachineThatWaitsForWorkIsNotSilent(t *testing.T) {
	j := eventful(t, 2)
	synctest.Test(t, func(t *testing.T) {
		report, err := replay.Grid(t.Context(), slowHistory{j}, replay.Options{Through: 30, Machines: machines(t, 2, nil)})
		if err != nil || report.Hash != j.EpochHashes[30] {
			t.Errorf("got %v, %v", report, err)
		}
	})
}
