package sealed

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

var secret = Keys{API: "the API's secret", Signing: "the evidence's secret"}

// machines are journal nodes, numbered from 1, that all hold the control lane.
type machines struct {
	*testing.T
	dir      string
	topology *journalpb.Topology
	running  map[int]*Box
}

func id(n int) model.NodeID { return model.NodeOf(model.Journal, n) }

func newMachines(t *testing.T, inZones ...string) *machines {
	m := &machines{t, t.TempDir(), &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}}}, map[int]*Box{}}
	for i, zone := range inZones {
		m.add(i+1, zone)
	}
	return m
}

func (m *machines) must(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

func (m *machines) start(n int) *Box {
	return New(id(n), filepath.Join(m.dir, id(n).String()+".keys"), filepath.Join(m.dir, id(n).String()+".pads"))
}

func (m *machines) add(n int, zone string) {
	m.running[n] = m.start(n)
	m.must(os.WriteFile(m.running[n].keysPath, secret.File(), 0o600))
	m.topology.Nodes = append(m.topology.Nodes, &journalpb.JournalNode{Id: uint32(id(n))})
	m.topology.Lanes[0].Replicas = append(m.topology.Lanes[0].Replicas, uint32(id(n)))
	zones.Assign(m.topology, zone, uint32(id(n)))
}

// lose has a machine die, so that it never hears of its removal.
func (m *machines) lose(n int) {
	delete(m.running, n)
	gone, t := uint32(id(n)), m.topology
	t.Removed = append(t.Removed, gone)
	t.Nodes = slices.DeleteFunc(t.Nodes, func(node *journalpb.JournalNode) bool { return node.Id == gone })
	t.Lanes[0].Replicas = slices.DeleteFunc(t.Lanes[0].Replicas, func(node uint32) bool { return node == gone })
}

// settle returns how many of those that run are then sealed.
func (m *machines) settle() (sealed int) {
	for n, box := range m.running {
		for other, partner := range m.running {
			if other != n {
				given, err := partner.padOf(id(n))
				m.must(err)
				box.take(id(other), pad(given))
			}
		}
		is, err := box.Seal(m.topology)
		if m.must(errors.Join(err, box.Forget(m.topology))); is {
			sealed++
		}
	}
	return sealed
}

// opened returns the machines among these whose keys all their disks together yield.
func (m *machines) opened(disks ...int) (open []int) {
	for _, n := range disks {
		box := m.start(n)
		for _, other := range disks {
			if pads, _ := read(m.start(other).padsPath); pads.ByNode[id(n).String()] != nil {
				box.take(id(other), pad(pads.ByNode[id(n).String()]))
			}
		}
		text, _ := os.ReadFile(box.keysPath)
		if keys, err := box.Open(); keys == secret || bytes.Contains(text, []byte("secret")) {
			open = append(open, n)
		} else if !errors.Is(err, ErrLocked) {
			m.Fatalf("%s gives %v, %v", id(n), keys, err)
		}
	}
	return open
}

func (m *machines) wantOpen(want bool, disks ...int) {
	if m.Helper(); want && !slices.Equal(m.opened(disks...), disks) || !want && m.opened(disks...) != nil {
		m.Errorf("the disks of %v yield the keys of %v", disks, m.opened(disks...))
	}
}

func TestMachinesThatAreReplacedInTurnYieldNothingTogether(t *testing.T) {
	m := newMachines(t, "", "", "")
	for n := 1; n <= 3; n++ {
		m.settle()
		m.wantOpen(true, n, n+1)
		m.lose(n)
		m.add(n+3, "")
	}
	m.settle()
	m.wantOpen(false, 1, 2, 3, 4)
	m.wantOpen(true, 4, 6)
}

func TestAZoneYieldsNothingUnlessItCanRunAlone(t *testing.T) {
	m := newMachines(t, "", "", "", "", "")
	m.settle()
	m.wantOpen(true, 1, 2)
	for i, zone := range []string{"a", "a", "b", "b", "c"} {
		zones.Assign(m.topology, zone, uint32(id(i+1)))
	}
	m.settle()
	m.wantOpen(false, 1, 2)
	m.wantOpen(false, 3, 4)
	m.wantOpen(true, 1, 2, 5)
	zones.Assign(m.topology, "a", uint32(id(3)))
	m.settle()
	m.wantOpen(true, 1, 2)
}

func TestKeysAreSealedOnlyWhenEveryMajorityCanOpenThem(t *testing.T) {
	m := newMachines(t, "")
	m.settle()
	m.wantOpen(true, 1)
	m.add(2, "")
	m.add(3, "")
	delete(m.running, 3)
	if n := m.settle(); n != 0 {
		t.Errorf("%d are sealed before they have met the third", n)
	}
	if m.running[3] = m.start(3); m.settle() != 3 {
		t.Error("some are not sealed")
	}
	m.lose(2)
	m.lose(3)
	m.settle()
	m.wantOpen(true, 1)
}

func TestKeysAreSealedAgainAfterAPartnerIsRebuilt(t *testing.T) {
	m := newMachines(t, "", "", "")
	m.settle()
	m.must(m.running[2].Erase())
	m.running[2] = m.start(2)
	m.must(os.WriteFile(m.running[2].keysPath, append([]byte("\uFEFF"), secret.File()...), 0o600))
	m.settle()
	m.wantOpen(true, 1, 2)
	m.wantOpen(false, 2)
}

func TestAFileThatIsBeingCopiedIsLeftAlone(t *testing.T) {
	m := newMachines(t, "", "")
	m.settle()
	box, half := m.running[1], secret.File()[:20]
	m.must(os.WriteFile(box.keysPath, half, 0o600))
	_, err := box.Seal(m.topology)
	if text, _ := os.ReadFile(box.keysPath); err == nil || !bytes.Equal(text, half) {
		t.Errorf("sealing gives %v, and leaves %q", err, text)
	}
}
