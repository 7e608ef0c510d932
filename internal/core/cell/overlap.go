package cell

import "github.com/reprise-grid/reprise/internal/core/vm"

// OverlapWidth is how many cells Overlap can work on at once.
const OverlapWidth = vm.OverlapWidth

// StopAtMix says whether Run may return early, just before a long mix. That changes no output.
func (c *Cell) StopAtMix(stop bool) { c.stopsAtMix = stop }

// AtMix reports whether the last Run did so.
func (c *Cell) AtMix() bool { return c.atMix }

// Overlap works on the mixes at which cells have stopped, until one is done. It returns the position of that cell.
func Overlap(cells []*Cell) (done int) {
	var machines [OverlapWidth]*vm.Machine
	for i, c := range cells {
		machines[i] = c.m
	}
	return vm.Overlap(machines[:len(cells)])
}
