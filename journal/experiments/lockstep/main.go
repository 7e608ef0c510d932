// Command lockstep compares arrival stamps with Calvin-style lockstep, in virtual
// time. The grid, the cells and the job program are the real ones; the network,
// the lanes and processor time are modelled. See journal/stamps-or-lockstep.md.
//
//	go run ./journal/experiments/lockstep shared|split|ceiling
package main

import (
	"fmt"
	"log"
	"os"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

var (
	stamps  = design{name: "stamps"}
	designs = []design{
		stamps,
		{name: "lockstep 1, all-to-all", lag: 1},
		{name: "lockstep 1, relayed", lag: 1, relayed: true},
		{name: "lockstep 3, relayed", lag: 3, relayed: true},
		{name: "lockstep 25, relayed", lag: 25, relayed: true},
	}
	healthy  = trouble{name: "none"}
	troubles = []trouble{healthy, {name: "hiccups", hiccups: 0.001}, {name: "one slow", slow: 200 * time.Millisecond}}
)

func main() {
	trials := map[string]func() error{"shared": shared, "split": split, "ceiling": ceiling}
	if len(os.Args) != 2 || trials[os.Args[1]] == nil {
		log.Fatal("name a trial: shared, split or ceiling")
	}
	fmt.Println("| Trial | Nodes | Trouble | Design | Messages/s | p50 / p99 ms, by class | Busiest node | Input KB/s | Stamp KB/s | Carried KB/s |")
	if err := trials[os.Args[1]](); err != nil {
		log.Fatal(err)
	}
}

func class(shape workload.Shape, jobs, processes, fanout int, perS float64) *workload.Class {
	return &workload.Class{
		Shape: shape, Jobs: jobs, Processes: processes, Fanout: fanout, ClientPerS: perS, OnFault: workload.Retry,
		Work: 250, MessageBytes: 64, StateBytes: 256, Telemetry: 4,
		Pools: []*workload.Pool{{Domain: "quantum", Devices: 1, PerJob: 1}},
	}
}

// shared grows a grid in which half the jobs call a service and the others talk to nobody.
func shared() error {
	for _, nodes := range []int{4, 40, 400} {
		linked, alone := class(workload.Loop, 2*nodes, 4, 2, 30*float64(nodes)), class(workload.Loop, 2*nodes, 4, 2, 30*float64(nodes))
		linked.Linked = true
		t := trial{name: "linked; alone", nodes: nodes, parts: 1, length: 4 * time.Second}
		t.classes = []*workload.Class{linked, alone, class(workload.Service, max(1, nodes/40), 25, 0, 0)}
		if err := t.compare(designs, troubles); err != nil {
			return err
		}
	}
	return nil
}

// split runs one job with a part on each node: a wide one, whose routes have
// two hops, and a pipeline, whose routes have eight.
func split() error {
	for _, parts := range []int{4, 16, 64} {
		for _, c := range []*workload.Class{wide(parts, 200), class(workload.Pipeline, 1, 2*max(parts, 5), 4, 2000)} {
			t := trial{name: string(c.Shape), nodes: parts, parts: parts, length: 2 * time.Second, classes: []*workload.Class{c}}
			if err := t.compare(designs[:3], troubles); err != nil {
				return err
			}
		}
	}
	return nil
}

func wide(parts int, inputsPerPart float64) *workload.Class {
	return class(workload.Wide, 1, 64*parts, 16, inputsPerPart*float64(parts))
}

// ceiling bisects for the highest rate at which a split wide job keeps its p99 within 50 ms.
func ceiling() error {
	for _, parts := range []int{4, 16} {
		for _, d := range designs[:2] {
			var best string
			low, high := 2000.0, 18000.0
			for range 6 {
				rate := (low + high) / 2
				t := trial{name: "wide", nodes: parts, parts: parts, length: 500 * time.Millisecond, classes: []*workload.Class{wide(parts, rate)}}
				c, err := t.run(d, healthy)
				if err != nil {
					return err
				}
				if c.wait(0, 0.99) <= 50*time.Millisecond {
					low, best = rate, c.row()
				} else {
					high = rate
				}
			}
			fmt.Println(best)
		}
	}
	return nil
}

func (t *trial) compare(designs []design, troubles []trouble) error {
	for _, trouble := range troubles {
		for _, d := range designs {
			c, err := t.run(d, trouble)
			if err != nil {
				return err
			}
			fmt.Println(c.row())
		}
	}
	return nil
}
