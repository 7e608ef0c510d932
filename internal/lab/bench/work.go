package bench

import "github.com/reprise-grid/reprise/api/reprisev1"

// Work counts the events that journal nodes and workers pay for.
type Work struct {
	Frames          float64 `json:"frames"`
	Packets         float64 `json:"packets"`
	SentBytes       float64 `json:"sent_bytes"`
	Allocations     float64 `json:"allocations"`
	AllocatedBytes  float64 `json:"allocated_bytes"`
	ContextSwitches float64 `json:"context_switches"`
}

func workOf(u *reprisev1.NodeUsage) Work {
	return Work{
		float64(u.FramesSent), float64(u.PacketsSent), float64(u.BytesSent),
		float64(u.Allocations), float64(u.AllocatedBytes), float64(u.ContextSwitches),
	}
}

func (w *Work) counts() []*float64 {
	return []*float64{&w.Frames, &w.Packets, &w.SentBytes, &w.Allocations, &w.AllocatedBytes, &w.ContextSwitches}
}

func (w Work) plus(other Work, times float64) Work {
	for i, count := range w.counts() {
		*count += times * *other.counts()[i]
	}
	return w
}

// per divides the work among seconds or messages. With none of those, it is zero.
func (w Work) per(units float64, digits int) Work {
	if units == 0 {
		return Work{}
	}
	for _, count := range w.counts() {
		*count = round(*count/units, digits)
	}
	return w
}
