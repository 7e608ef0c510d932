package restore

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/journal/zones"
)

func TestARestoreKeepsTheZonesOfTheSameMachines(t *testing.T) {
	for suffix, want := range map[string]string{"": "later", "0": "first"} {
		archived, _ := topologyOf(shapes[0])
		restored, _ := topologyOf(shapes[0])
		node := restored.Nodes[0]
		node.MeshAddress += suffix
		zones.Assign(restored, "first", node.Id)
		zones.Assign(archived, "later", node.Id)
		if inheritZones(restored, archived); zones.Of(restored, node.Id) != want {
			t.Errorf("the zones are %v, want %s", restored.Zones, want)
		}
	}
}
