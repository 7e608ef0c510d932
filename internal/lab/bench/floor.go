package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/bench/floor"
	"github.com/reprise-grid/reprise/internal/lab/nodefault"
)

const (
	// The floor is timed again with the nodes stopped, for as long as the run but within stoppedFor.
	stoppedFor = 20 * time.Second
	// floorPatience, and ten round trips, is how long its last chains may take.
	floorPatience = 3 * time.Second
)

// FloorOptions ask for the floor.
type FloorOptions struct {
	Floor bool
	// Stations has, for a given cluster, the address of the station on each node's machine.
	Stations map[string]string
	// StopNodes, if set, stops a given cluster that serves only this run.
	StopNodes func(context.Context) error
}

// Floors is what routes would take on the same machines if Reprise itself took no time.
type Floors struct {
	// FloorP99MS and StoppedFloorP99MS are of the worst shape.
	FloorP99MS        Millis        `json:"floor_p99_ms"`
	StoppedFloorP99MS Millis        `json:"stopped_floor_p99_ms"`
	Floor             []FloorReport `json:"floor"`
}

// FloorReport is the floor of one class, inside a lane or across lanes.
type FloorReport struct {
	Class string `json:"class"`
	Lanes string `json:"lanes"`
	// Running is timed beside the load, and Stopped after the nodes have stopped.
	Running ChainsReport `json:"running"`
	Stopped ChainsReport `json:"stopped"`
}

// ChainsReport leaves the chains that never ended out of the waits.
type ChainsReport struct {
	WaitsReport
	Lost int `json:"lost"`
}

// flooring is the floor's part in a run. It does nothing unless it has been opened.
type flooring struct {
	driver  *floor.Driver
	shapes  []floor.Shape
	closers []func()
	report  Floors
}

func (o *Options) checkFloor() error {
	if given := len(o.Stations) > 0; given != (o.Floor && o.Cluster != "") {
		return errors.New("--floor on a given --cluster needs --stations, which needs both; `reprise bench-machine` sets all that up")
	}
	return nil
}

// openFloor copies the cluster's layout as it is before the load. The floor keeps that, whatever moves later.
func (r *run) openFloor(ctx context.Context) error {
	if !r.Floor {
		return nil
	}
	status, err := awaitStatus(ctx, r.cluster.api, "every lane to have a leader", allLed)
	if err != nil {
		return err
	}
	layout, err := r.floorLayout(status)
	if err != nil {
		return err
	}
	credentials, err := r.cluster.siteCredentials()
	if err != nil {
		return err
	}
	f, distance := &r.floor, nodefault.NewDistance(r.RoundTrip)
	f.closers = append(f.closers, distance.Close)
	var unrouted error
	route := func(_, to string) string {
		if r.RoundTrip > 0 && unrouted == nil {
			to, unrouted = distance.Route(to)
		}
		return to
	}
	ctx, cancel := context.WithTimeout(ctx, clusterWait)
	defer cancel()
	if f.driver, err = floor.Connect(ctx, layout, stationDialer(credentials), route); err != nil {
		return errors.Join(unrouted, err)
	}
	f.closers, f.shapes = append(f.closers, f.driver.Close), floor.Shapes(r.evidence.Plan, len(layout.Lanes))
	for _, shape := range f.shapes {
		report := FloorReport{Class: r.evidence.Plan.ClassName(shape.Class), Lanes: "inside"}
		if shape.Across {
			report.Lanes = "across"
		}
		f.report.Floor = append(f.report.Floor, report)
	}
	return nil
}

func (r *run) floorLayout(status *reprisev1.GetClusterResponse) (floor.Layout, error) {
	var journals []string
	for _, j := range r.cluster.Journals {
		journals = append(journals, j.Name)
	}
	stations := r.Stations
	if r.cluster.owned {
		stations = map[string]string{}
	}
	return floor.LayoutOf(status, journals, func(node string) (string, error) {
		if stations[node] != "" {
			return stations[node], nil
		} else if !r.cluster.owned {
			return "", fmt.Errorf("--stations has none for %s", node)
		}
		address, stop, err := r.cluster.startStation(r.Progress)
		if err == nil {
			stations[node], r.floor.closers = address, append(r.floor.closers, stop)
		}
		return address, err
	})
}

// timeFloor runs beside the load.
func (r *run) timeFloor(ctx context.Context, zero time.Time) (err error) {
	f := &r.floor
	f.report.FloorP99MS, err = r.timeChains(ctx, zero, r.Workload.Duration(), func(of *FloorReport) *ChainsReport { return &of.Running })
	return err
}

// timeStoppedFloor stops the nodes, if that can be done, so it comes last.
func (r *run) timeStoppedFloor(ctx context.Context) (err error) {
	stop := r.StopNodes
	if r.cluster.owned {
		stop = func(context.Context) error { return r.cluster.stopNodes() }
	}
	if r.floor.driver == nil || stop == nil {
		return nil
	}
	if r.cluster.casualties() != nil {
		return nil //nolint:nilerr // They are reported at the end, unless the nodes are stopped.
	}
	r.say("stopping the nodes, and timing the floor without them")
	r.cluster.stopLoad()
	if err := stop(ctx); err != nil {
		return err
	}
	length := min(r.Workload.Duration(), stoppedFor)
	r.floor.report.StoppedFloorP99MS, err = r.timeChains(ctx, time.Now(), length, func(of *FloorReport) *ChainsReport { return &of.Stopped })
	return err
}

func (r *run) timeChains(ctx context.Context, zero time.Time, length time.Duration, into func(*FloorReport) *ChainsReport) (worst Millis, _ error) {
	f := &r.floor
	if f.driver == nil {
		return 0, nil
	}
	timings, err := f.driver.Time(ctx, f.shapes, zero, min(r.Workload.WarmUp(), length/10), length, floorPatience+10*r.RoundTrip)
	for i := range timings {
		report := ChainsReport{summarise(&timings[i].Waits, length), timings[i].Lost}
		*into(&f.report.Floor[i]), worst = report, max(worst, report.P99MS)
	}
	return worst, err
}

func (f *flooring) close() {
	for _, closer := range slices.Backward(f.closers) {
		closer()
	}
}

func (f *Floors) writeFloor(w io.Writer) {
	if len(f.Floor) == 0 {
		return
	}
	fmt.Fprintln(w, "\nFLOOR (ms)\tLANES\tSAMPLES\tP50\tP99\tWORST 5 S\tSTOPPED P50\tP99\tLOST")
	for _, of := range f.Floor {
		on, off := of.Running, of.Stopped
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%d\n", of.Class, of.Lanes, on.Samples, on.P50MS, on.P99MS, on.Worst5sP99MS, off.P50MS, off.P99MS, on.Lost+off.Lost)
	}
}
