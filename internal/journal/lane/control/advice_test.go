package control

import (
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
		{"a b c", 395, nil, "299 of 395 workers can get no work"},
		{"a b c", 395, nil, "add-lane 7"},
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
