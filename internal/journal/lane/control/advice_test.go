package control

import (
	"strconv"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
)

func TestALaneIsAdvisedOnlyIfItWouldHelp(t *testing.T) {
	busy, loud := balance.Load{Millicores: 7000}, balance.Load{BytesPerS: 18e6}
	for _, c := range []struct {
		hosts   string
		workers int
		loads   []balance.Load
		want    string
	}{
		{"a b c", 96, nil, ""},
		{"a b c", 395, []balance.Load{{Workers: 9}, {Workers: 9}}, ""},
		{"a b c", 395, []balance.Load{{Workers: 48}, {}}, "299 of 395 workers can get no work"},
		{"a b c", 395, []balance.Load{{Workers: 48}, {}}, "add-lane 7"},
		{"a b c", 9, []balance.Load{busy, busy}, "over 6 cores"},
		{"a b c", 9, []balance.Load{busy, {}}, ""},
		{"a b c", 9, []balance.Load{loud, loud}, "over 15 MB/s"},
		{"a a a", 9, []balance.Load{loud, loud}, ""},
	} {
		topology := &journalpb.Topology{Lanes: make([]*journalpb.LaneConfig, 3)}
		for host := range strings.FieldsSeq(c.hosts) {
			topology.Nodes = append(topology.Nodes, &journalpb.JournalNode{MeshAddress: host + ":1"})
		}
		if got := adviseLanes(topology, c.workers, c.loads, balance.Limits{}.OrDefaults()); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestNoLaneIsAddedThatWouldTakeWorkersFromRunningJobs(t *testing.T) {
	topology := new(journalpb.Topology)
	for host := range 24 {
		topology.Nodes = append(topology.Nodes, &journalpb.JournalNode{MeshAddress: strconv.Itoa(host) + ":1"})
	}
	for crew, want := range map[float64]int{3: 8, 6: 4, 12: 2} {
		loud := balance.Load{BytesPerS: 100e6, Workers: crew}
		if got := neededLanes(topology, 24, balance.Survey{Loads: []balance.Load{loud, loud}}, balance.Limits{}.OrDefaults()); got != want {
			t.Errorf("two loud lanes on %v of 24 workers each: %d are needed, want %d", crew, got, want)
		}
	}
}
