package oracle

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

func TestExampleOfTheFormat(t *testing.T) {
	if got := Mix(0); got != 0xe220a8397b1dcdaf {
		t.Fatalf("Mix(0) = %#x", got)
	}
	for _, want := range []struct {
		shape         workload.Shape
		fanout        int
		count, digest uint64
	}{
		{workload.Stream, 0, 2, 0x7972175b32704eb0},
		{workload.Loop, 2, 10, 0x793227481ce45c44},
		{workload.Sweep, 2, 10, 0xe441282e7de2f6aa},
		{workload.Pipeline, 2, 10, 0x08acdea562270e6a},
		{workload.Wide, 2, 10, 0xa1ec9e9abddb5605},
	} {
		c := &workload.Class{Shape: want.shape, Processes: 6, Fanout: want.fanout, Work: 3, MessageBytes: 16, StateBytes: 32}
		job := NewJob(c)
		job.HandleRoute(Route(c, nil, 1+2, false))
		job.HandleRoute(Route(c, nil, 3+4, false))
		if job.Count() != want.count || job.Digest() != want.digest {
			t.Errorf("%s: count %d, digest %#x; want %d, %#x", want.shape, job.Count(), job.Digest(), want.count, want.digest)
		}
	}
}

func TestMessagesPerInput(t *testing.T) {
	service := &workload.Class{Shape: workload.Service, Processes: 3, Work: 1, MessageBytes: 8}
	c := &workload.Class{Shape: workload.Loop, Processes: 4, Fanout: 3, Linked: true, Work: 1, MessageBytes: 8}
	for noisy, want := range map[bool]int{false: 1 + 2*3 + 2, true: 1} {
		got := 0
		for _, step := range Route(c, service, 7, noisy) {
			if step.Process >= 0 {
				got++
			}
		}
		if got != want {
			t.Errorf("noisy %v: %d messages, want %d", noisy, got, want)
		}
	}
}
