package provider

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestASilentDeviceStartsDownAndIsAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		never := make(chan struct{})
		defer close(never)
		good := Device{Name: "good", Domain: reprisev1.Domain_DOMAIN_ANALOG, Size: 1, Run: func(context.Context, *Command) (any, error) { return 0, nil }}
		silent := good
		silent.Name, silent.Check = "silent", func(context.Context) (Status, error) {
			if calls.Add(1) == 1 {
				<-never
			}
			return Status{}, nil
		}
		d, err := newDriver(t.Context(), "lab", []Device{good, silent}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		if d.devices[0].unwell.Load() != nil || d.devices[1].unwell.Load() == nil {
			t.Error("only the silent device should start down")
		}
		time.Sleep(2 * checkInterval)
		if cause := d.devices[1].unwell.Load(); cause != nil {
			t.Errorf("it answers again, and is still down: %v", *cause)
		}
	})
}
