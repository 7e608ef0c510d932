package monitor

import (
	"context"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/exec/gridhost"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var queueWaits = prometheus.NewDesc("reprise_queue_wait_seconds", "How long turns waited in the queue.", nil, nil)

// collectOutlook gives what researchers get of the devices. Every control replica counts the same, so that no change of leader hides a loss.
func (c collector) collectOutlook(ctx context.Context, s samples) {
	o, answered := Ask[grid.Outlook](ctx, c.Mesh, actor.PortGrid, gridhost.GetOutlook{})
	if !answered {
		return
	}
	for _, p := range o.Providers {
		of := s.with("provider", p.Name)
		for _, d := range p.Devices {
			of.with("device", d.Name).with("state", d.State).gauge("device_state", "1 for a device's state: maintenance, down, reserved or free.", 1)
		}
		for cause, lost := range p.Lost {
			of.with("cause", grid.Cause(cause)).add(prometheus.CounterValue, "reserved_lost_seconds_total", "Reserved device time that no job could use.", lost.Seconds())
		}
		of.gauge("queue_stranded_requests", "Requests that the provider could serve, and that wait since too few devices are up.", uint64(p.Stranded))
	}
	s.gauge("queue_requests", "Requests that wait in the queue.", uint64(o.Queued))
	below, total := map[float64]uint64{}, o.Waits[len(o.Waits)-1]
	for i, sum := 0, uint64(0); i < len(grid.WaitBounds()); i++ {
		sum, total = sum+o.Waits[i], total+o.Waits[i]
		below[grid.WaitBounds()[i].Seconds()] = sum
	}
	s.out <- prometheus.MustNewConstHistogram(queueWaits, total, o.Waited.Seconds(), below)
	countReasons(s, "faults", "Faults that were logged.", o.Faults[:])
	countReasons(s, "refused_jobs", "Jobs that the grid refused.", o.RefusedJobs[:])
	countReasons(s, "refused_bookings", "Bookings and requests for turns that the grid refused.", o.RefusedBookings[:])
}

// countReasons leaves out those that have not occurred.
func countReasons(s samples, name, help string, counts []uint64) {
	for reason, count := range counts {
		if count > 0 {
			s.with("reason", strings.ToLower(strings.TrimPrefix(reprisev1.Reason(reason).String(), "REASON_"))).counter(name, help, count)
		}
	}
}
