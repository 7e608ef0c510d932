package config

import (
	"fmt"
	"testing"
)

func TestAClusterBeginsWithFewLanes(t *testing.T) {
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
		{"j%d.example.org:7401", 48, 2, 2},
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

func TestWorkersSetTheFirstLanes(t *testing.T) {
	for _, c := range []struct{ machines, workers, want int }{{1, 395, 1}, {5, 4, 1}, {24, 4, 2}, {5, 24, 5}, {10, 24, 8}, {43, 21, 7}, {24, 376, 8}} {
		if got := LanesOnMachines(c.machines, c.workers); got != c.want {
			t.Errorf("%d journal machines and %d workers begin with %d lanes, want %d", c.machines, c.workers, got, c.want)
		}
	}
}
