package config

import (
	"fmt"
	"testing"
)

func TestLanesFollowTheMachines(t *testing.T) {
	for _, c := range []struct {
		address            string
		nodes, cores, want int
	}{
		{"127.0.0.1:%d", 3, 2, 1},
		{"127.0.0.1:%d", 9, 8, 1},
		{"localhost:%d", 3, 32, 1},
		{"localhost:%d", 3, 48, 2},
		{"[::1]:%d", 3, 128, 3},
		{"j%d.example.org:7401", 5, 64, 1},
		{"j%d.example.org:7401", 48, 2, 16},
		{"j.example.org:%d", 9, 64, 1},
	} {
		var journals []Journal
		for i := range c.nodes {
			journals = append(journals, Journal{Mesh: fmt.Sprintf(c.address, i+1)})
		}
		if got := DefaultLanes(journals, 3, c.cores); got != c.want {
			t.Errorf("%d nodes at %s, from a machine of %d cores, get %d lanes, want %d", c.nodes, c.address, c.cores, got, c.want)
		}
	}
}

func TestLanesSufficeForTheWorkers(t *testing.T) {
	for workers, want := range map[int]int{2: 1, 48: 1, 49: 2, 395: 9} {
		if got := DefaultLanes([]Journal{{Mesh: "j.example.org:7401"}}, workers, 8); got != want {
			t.Errorf("%d workers get %d lanes, want %d", workers, got, want)
		}
	}
}
