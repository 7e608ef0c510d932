package reshape

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// tended is a grid with a clock, a tender and three workers.
type tended struct {
	*grid
	Tender
	now     model.Time
	starts  map[string]int64
	distort func(*reprisev1.GetClusterResponse)
}

func newTended(t *testing.T, journals int) *tended {
	return &tended{
		grid: newGrid(t, journals, 2), Tender: Tender{ReplaceAfter: DefaultReplaceAfter}, now: 1,
		starts: map[string]int64{}, distort: func(*reprisev1.GetClusterResponse) {},
	}
}

// inZones deals the nodes of each kind to the zones a, b and c.
func (c *tended) inZones() *tended {
	for i := range c.topology.Nodes {
		zones.Assign(c.topology, string(rune('a'+i%3)), journal(i+1), uint32(model.NodeOf(model.Worker, i+1)))
	}
	return c
}

func (c *tended) survey() *reprisev1.GetClusterResponse {
	status, workers := c.status(), []string{"worker-1", "worker-2", "worker-3"}
	status.Lanes[1].Shards = []*reprisev1.ShardStatus{{Workers: workers}}
	for _, worker := range workers {
		status.Nodes = append(status.Nodes, &reprisev1.NodeStatus{Node: worker, Up: true})
	}
	for _, node := range status.Nodes {
		id, _ := model.ParseNode(node.Node)
		node.Ready, node.Zone, node.StartedAt = node.Up, zones.Of(c.topology, uint32(id)), &timestamppb.Timestamp{Seconds: 1 + c.starts[node.Node]}
	}
	c.distort(status)
	return status
}

func (c *tended) save(wanted *journalpb.Topology) {
	if wanted == nil {
		return
	}
	next, err := logbook.NextTopology(c.topology, wanted, 1)
	if err != nil {
		c.Fatal(err)
	}
	c.topology = next
}

func (c *tended) pass(d time.Duration) {
	const round = 10 * time.Second
	for range d / round {
		c.settle()
		var heard []model.NodeID
		for _, node := range c.topology.Nodes {
			if !slices.Contains(c.down, node.Id) {
				heard = append(heard, model.NodeID(node.Id))
			}
		}
		c.now += model.Time(round)
		reports := map[model.NodeID]*reprisev1.NodeStatus{}
		for _, id := range heard {
			reports[id] = findNode(c.survey(), id.String())
		}
		c.Examine(c.topology, reports, round)
		if c.Watch(c.topology, heard, round); c.HasWork(c.topology) {
			wanted, _ := c.Step(c.topology, c.survey(), c.now)
			c.save(wanted)
		}
	}
}

func (c *tended) silence(numbers ...int) {
	c.down = nil
	for _, number := range numbers {
		c.down = append(c.down, journal(number))
	}
}

func (c *tended) wantOn(lane int, numbers ...int) {
	c.Helper()
	if got := slices.Sorted(slices.Values(c.status().Lanes[lane].WantedReplicas)); !slices.Equal(got, onNodes(numbers...).GetReplicas().Nodes) {
		c.Fatalf("lane %d is on %v, not %v", lane, got, numbers)
	}
}

func (c *tended) wantNote(want string) {
	c.Helper()
	if notes := strings.Join(Notes(c.topology, c.survey(), c.now), "\n"); !strings.Contains(notes, want) || want == "" && notes != "" {
		c.Fatalf("the notes are %q, and not %q", notes, want)
	}
}

// grant checks why a request is not granted.
func (c *tended) grant(request *reprisev1.ChangeTopologyRequest, want string) {
	c.Helper()
	wanted, why, err := Grant(c.topology, c.survey(), request, c.now)
	if c.save(wanted); err != nil {
		why = "refused: " + err.Error()
	}
	if !strings.Contains(why, want) || want == "" && why != "" {
		c.Fatalf("%v: got %q, want %q", request, why, want)
	}
}

func pauseFor(d time.Duration) *reprisev1.ChangeTopologyRequest {
	return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_PauseRepair{PauseRepair: durationpb.New(d)}}
}

func TestASilentNodeIsReplacedAndReturnsAsASpare(t *testing.T) {
	c := newTended(t, 4)
	for range 3 {
		c.silence(1)
		c.pass(4 * time.Minute)
		c.wantNote("once the silence has lasted")
		c.silence()
		c.pass(10 * time.Second)
	}
	if c.topology.Version != 1 {
		t.Fatalf("short silences add up: %v", c.topology)
	}
	c.silence(1)
	c.pass(6 * time.Minute)
	for lane := range c.topology.Lanes {
		c.wantOn(lane, 2, 3, 4)
	}
	if c.wantNote("has drained journal-1"); c.HasWork(c.topology) || len(c.topology.Removed) > 0 {
		t.Fatalf("the repair does not end with a drain: %v", c.topology)
	}

	c.silence(1, 2)
	c.pass(time.Hour)
	c.wantOn(0, 2, 3, 4)
	c.wantNote("no other journal node can take lane 0 from journal-2")
	c.silence(2)
	c.pass(time.Minute)
	c.wantOn(0, 1, 3, 4)
	c.silence()
	c.pass(time.Minute)
	if c.wantNote(""); c.HasWork(c.topology) || len(c.topology.Drained)+len(c.topology.Silent) > 0 {
		t.Fatalf("a node that has returned is no spare: %v", c.topology)
	}
}

func TestRepairHoldsBack(t *testing.T) {
	for note, cause := range map[string]func(*tended){
		"paused for another 1h0m0s":       func(c *tended) { c.grant(pauseFor(2*time.Hour), "") },
		"journal-1 has a lease":           func(c *tended) { c.grant(leaseFor("journal-1", 2*time.Hour), "") },
		"3 of 9 journal nodes are silent": func(c *tended) { c.silence(1, 2, 9) },
	} {
		c := newTended(t, 9)
		c.change(onNodes(1, 2, 3, 4, 5), "")
		c.silence(1)
		cause(c)
		c.pass(time.Hour)
		c.wantOn(0, 1, 2, 3, 4, 5)
		c.wantNote(note)
		c.silence(1)
		c.pass(time.Hour + time.Minute)
		c.wantOn(0, 2, 3, 4, 5, 6)
	}
}

func TestRepairGoesByTheLanesLeaders(t *testing.T) {
	c := newTended(t, 4)
	c.silence(3)
	c.distort = func(s *reprisev1.GetClusterResponse) { findReplica(s.Lanes[1], "journal-3").Healthy = true }
	c.pass(time.Hour)
	c.wantOn(0, 1, 2, 3)

	c.distort = func(s *reprisev1.GetClusterResponse) { s.Lanes[2] = &reprisev1.LaneStatus{Lane: 2} }
	c.pass(time.Hour)
	c.wantOn(0, 1, 2, 4)
	c.wantOn(2, 1, 2, 3)

	c.distort = func(*reprisev1.GetClusterResponse) {}
	c.pass(time.Minute)
	c.wantOn(2, 1, 2, 4)
}

func TestASuccessorThatDiesAsItFillsIsReplacedToo(t *testing.T) {
	c := newTended(t, 5)
	c.silence(1)
	c.pass(DefaultReplaceAfter)
	c.wantOn(0, 2, 3, 4)
	c.silence(1, 4)
	c.pass(6 * time.Minute)
	c.wantOn(0, 2, 3, 5)
}

func TestTheClusterFinishesAnOperatorsDrain(t *testing.T) {
	c := newTended(t, 5)
	status := c.survey()
	status.Lanes[2] = &reprisev1.LaneStatus{Lane: 2}
	drain := &reprisev1.DrainNode{Node: "journal-1", Successor: "journal-5"}
	wanted, _, _ := Step(c.topology, status, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: drain}})
	c.save(wanted)
	c.wantOn(2, 1, 2, 3)
	c.pass(time.Minute)
	if c.wantOn(2, 2, 3, 5); len(c.topology.Drained) != 1 {
		t.Fatal("the cluster has resumed a node that an operator drained")
	}
}

func TestALaneIsSpreadAgainWhenAZonesNodeReturns(t *testing.T) {
	c := newTended(t, 4).inZones()
	c.silence(2)
	c.pass(6 * time.Minute)
	c.wantOn(0, 1, 3, 4)
	c.silence()
	c.pass(time.Minute)
	for lane, config := range c.topology.Lanes {
		if len(zones.Count(c.topology, config.Replicas)) != 3 || c.HasWork(c.topology) {
			t.Errorf("lane %d is on %v", lane, c.status().Lanes[lane].WantedReplicas)
		}
	}
}

func TestRepairTakesNoSpareWhoseDiskIsStuck(t *testing.T) {
	c := newTended(t, 5)
	c.distort = func(s *reprisev1.GetClusterResponse) { findNode(s, "journal-4").DiskStuck = true }
	c.silence(1)
	c.pass(6 * time.Minute)
	c.wantOn(0, 2, 3, 5)
}

func TestAZoneThatARepairHasCrowdedIsMendedOnceAnotherHasANode(t *testing.T) {
	c := newTended(t, 4).inZones()
	c.silence(2)
	if c.pass(6 * time.Minute); len(Crowded(c.survey())) == 0 || MendsZones(c.survey()) {
		t.Fatalf("with zone b away: %v", c.topology)
	}
	c.change(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_AddJournal{
		AddJournal: &reprisev1.AddJournal{Node: "journal-5", ApiAddress: "j5:1", MeshAddress: "j5:2", Zone: "b"},
	}}, "")
	if !MendsZones(c.survey()) {
		t.Error("zone b has a node again")
	}
	if c.change(balancing, ""); MendsZones(c.survey()) {
		t.Error("the lanes are spread")
	}
}

func TestDrainedNodesThatAStartMayWaitForAreNoted(t *testing.T) {
	c := newTended(t, 5)
	c.silence(4)
	c.pass(6 * time.Minute)
	one := strings.Join(Notes(c.topology, c.survey(), 0), "\n")
	c.silence(4, 5)
	c.pass(6 * time.Minute)
	two := strings.Join(Notes(c.topology, c.survey(), 0), "\n")
	if !strings.Contains(one, "lanes would wait for journal-4, though") || !strings.Contains(two, "lanes would wait for journal-4, journal-5") {
		t.Errorf("it says %q of one, and %q of two", one, two)
	}
}

func TestLanesAreAddedWhenTheLoadNeedsThem(t *testing.T) {
	c := newTended(t, 12)
	for _, step := range []struct{ needed, want int }{{0, 2}, {2, 2}, {4, 4}, {1, 4}} {
		c.NeededLanes = step.needed
		if c.pass(time.Minute); len(c.topology.Lanes)-1 != step.want || c.HasWork(c.topology) {
			t.Fatalf("a load of %d lanes leaves %d, want %d and no more work", step.needed, len(c.topology.Lanes)-1, step.want)
		}
	}
	c.topology.Semantics, c.NeededLanes = model.Semantics-1, 6
	if c.HasWork(c.topology) {
		t.Error("a lane would be added before the upgrade is finalized")
	}
}

func TestNoLaneIsAddedWhileTheZoneThatItNeedsIsAway(t *testing.T) {
	c := newTended(t, 9).inZones()
	c.silence(3, 6, 9)
	c.NeededLanes = 3
	if c.pass(time.Minute); len(c.topology.Lanes)-1 != 2 {
		t.Fatalf("a lane was added on %v", zones.Count(c.topology, c.topology.Lanes[3].Replicas))
	}
	c.silence(3)
	if c.pass(time.Minute); len(c.topology.Lanes)-1 != 3 || len(zones.Count(c.topology, c.topology.Lanes[3].Replicas)) != 3 {
		t.Errorf("once the zone is back, the lanes are %v", c.topology.Lanes)
	}
}
