package provider

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

// heard collects settings and answers, in order.
type heard struct {
	agent.Reporter
	payloads []string
}

func (h *heard) Settings(_ *agent.Window, json []byte) { h.payloads = append(h.payloads, string(json)) }

func (h *heard) Answer(_ *agent.Command, result *agent.Result) {
	if result.LaterSettings != nil {
		h.payloads = append(h.payloads, string(result.LaterSettings))
	}
	h.payloads = append(h.payloads, string(result.Payload))
}

// expect runs one streamed command in a window of six seconds.
func expect(t *testing.T, dev Device, want ...string) {
	synctest.Test(t, func(t *testing.T) {
		dev.Name, dev.Domain, dev.Size = "dial", reprisev1.Domain_DOMAIN_ANALOG, 1
		d, err := newDriver(t.Context(), "lab", []Device{dev}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		const step = 10 * time.Millisecond
		window, got := &agent.Window{End: model.Time(6 * time.Second)}, &heard{}
		request := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: `{"program": {}, "shots": 2, "stream": true}`}}
		d.Start(0, &agent.Command{Window: window, Payload: request})
		for now := model.Time(0); now < window.End; now += model.Time(step) {
			d.Poll(now, got)
			time.Sleep(step)
		}
		if !slices.Equal(got.payloads, want) {
			t.Errorf("got %q, want %q", got.payloads, want)
		}
	})
}

func TestAPanicFailsOnlyItsCommand(t *testing.T) {
	expect(t, Device{Run: func(context.Context, *Command) (any, error) { panic("odd") }}, "panic: odd")
}

func TestASlowCheckDoesNotKeepAnErrorPastItsWindow(t *testing.T) {
	expect(t, Device{
		Run: func(context.Context, *Command) (any, error) { return nil, errors.New("no such pulse") },
		Check: func(ctx context.Context) (Status, error) {
			select {
			case <-time.After(8 * time.Second):
			case <-ctx.Done():
			}
			return Status{}, nil
		},
	}, "no such pulse")
}

func TestEachStreamedShotHasTheLatestSettings(t *testing.T) {
	var bias atomic.Int64
	expect(t, Device{
		Streams: true,
		Check:   func(context.Context) (Status, error) { return Status{Settings: float64(bias.Load())}, nil },
		Run: func(_ context.Context, c *Command) (any, error) {
			first := c.Shot(map[string]any{"x": 1.0})
			bias.Store(1)
			time.Sleep(2 * checkInterval)
			return 2.0, errors.Join(first, c.Shot(nil))
		},
	}, "0.0", `{"shot":0,"x":1.0}`, "1.0", `{"shot":1}`, "2.0")
}

// recalibrated changes its settings while it runs a command, and gives all shots at the end.
func recalibrated(shots int) Device {
	var bias atomic.Int64
	return Device{
		Check: func(context.Context) (Status, error) { return Status{Settings: float64(bias.Load())}, nil },
		Run: func(_ context.Context, c *Command) (_ any, err error) {
			bias.Store(1)
			time.Sleep(2 * checkInterval)
			for range shots {
				err = errors.Join(err, c.Shot(nil))
			}
			return 2.0, err
		},
	}
}

func TestShotsThatComeTogetherAreFollowedByTheSettingsThatCameMeanwhile(t *testing.T) {
	expect(t, recalibrated(2), "0.0", `{"shot":0}`, `{"shot":1}`, "1.0", "2.0")
}

func TestAnOutcomeWithoutShotsHasTheSettingsThatCameMeanwhile(t *testing.T) {
	expect(t, recalibrated(0), "0.0", "1.0", "2.0")
}

func TestAnOutcomeShowsSettingsThatChangedAndChangedBack(t *testing.T) {
	var bias atomic.Int64
	expect(t, Device{
		Check: func(context.Context) (Status, error) { return Status{Settings: float64(bias.Load())}, nil },
		Run: func(context.Context, *Command) (any, error) {
			for _, next := range []int64{1, 0} {
				bias.Store(next)
				time.Sleep(3 * checkInterval / 2)
			}
			return 2.0, nil
		},
	}, "0.0", "1.0", "2.0")
}
