package cell_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// spinner's fuel takes next to no time, as a search is priced for the worst case.
const spinner = `
def main(args):
    text = "x" * 700000
    while True:
        text.find("y")
        recv(timeout = 0)
`

func ceilingOf(worker, millicores uint32) *journalpb.Decision {
	return &journalpb.Decision{Kind: &journalpb.Decision_Slow{Slow: &journalpb.Slow{Worker: worker, Millicores: millicores}}}
}

func TestABusyCellKeepsToItsPaceAndItsLowestCeiling(t *testing.T) {
	l, id := newLane(t), cellOf(1, 0)
	l.checkpoint = true
	l.mark(0)
	l.decide(id, startOf(t, spinner, nil))
	l.run()
	if fuel := l.set.Inspect(id).Fuel; fuel < 75e6 || fuel > 77e6 {
		t.Errorf("the cell spent %d fuel in its first epoch", fuel)
	}
	// Each epoch goes on from the checkpoint of the one before.
	expect := func(what string, millicores int64, epoch time.Duration, decisions ...*journalpb.Decision) {
		t.Helper()
		const epochs = 10
		var before int64
		for i := range epochs + 1 {
			l.restore()
			if l.mark(epoch); i == 0 && len(decisions) > 0 {
				l.decide(id, decisions...)
			}
			if l.run(); i == 0 {
				before = l.set.Inspect(id).Fuel
			}
		}
		if got := (l.set.Inspect(id).Fuel - before) / (epochs * epoch).Microseconds(); got < millicores*9/10 || got > millicores*11/10 {
			t.Errorf("%s, the cell ran at %d millicores, want %d", what, got, millicores)
		}
	}
	const epoch = 10 * time.Millisecond
	expect("at first", cell.FullPace, epoch)
	expect("under two ceilings", 100, epoch, ceilingOf(1, 100), ceilingOf(2, 200))
	expect("in long epochs", 100, 20*epoch)
	expect("with the lower one raised", 200, epoch, ceilingOf(1, 300))
	expect("with one lifted", 300, epoch, ceilingOf(2, 0))
	expect("under a new one", 10, 10*epoch, ceilingOf(1, 10))
	if l.end(); l.set.Wake() <= l.now+model.Time(2*epoch) {
		t.Errorf("at 10 millicores, the cell is woken again after %v", time.Duration(l.set.Wake()-l.now))
	}
	l.restore()
	l.mark(cell.CeilingLife)
	expect("after it lapsed, with its saved fuel gone", cell.DefaultMillicores, epoch)
}

func TestRoutesGoOnWhileLogicalTimeStandsStill(t *testing.T) {
	const messages = 400
	l, id := newLane(t), cellOf(1, 0)
	l.mark(0)
	l.decide(id, startOf(t, "def main(args):\n    text = 'x' * 700000\n    while True:\n        m = recv()\n        text.find('y')\n        reply(m.origin)", nil))
	for range messages {
		l.client(id, model.Item{Flags: model.FlagWantReply})
	}
	if l.run(); len(l.outputs) != messages || l.set.Inspect(id).Fuel < 100e6 {
		t.Errorf("%d of %d messages were answered, for %d fuel", len(l.outputs), messages, l.set.Inspect(id).Fuel)
	}
}

func TestTheCeilingThatAJobBeginsWithSoonLapses(t *testing.T) {
	l, id := newLane(t), cellOf(1, 0)
	l.mark(0)
	l.decide(id, startOf(t, spinner, nil), ceilingOf(0, 100))
	fuelAfter := func(epochs int) int64 {
		for l.run(); epochs > 0; epochs-- {
			l.mark(10 * time.Millisecond)
			l.run()
		}
		return l.set.Inspect(id).Fuel
	}
	if eased, later := fuelAfter(29), fuelAfter(10); eased > 36e6 || later-eased < 140e6 {
		t.Errorf("the cell spent %d fuel in its first 290 ms, and %d in the next 100", eased, later-eased)
	}
}
