package nodefault

import (
	"time"
)

// Distance puts the proxies of Injector.Delay between programs that are no nodes, and that no fault reaches.
type Distance struct{ network *network }

// NewDistance returns one with that round trip.
func NewDistance(roundTrip time.Duration) Distance {
	d := Distance{newNetwork()}
	d.network.setDelays(roundTrip, 0)
	return d
}

// Route returns the address to dial for what listens at an address.
func (d Distance) Route(address string) (string, error) {
	return d.network.route(Outside, Outside, address)
}

// Close stops the proxies.
func (d Distance) Close() { d.network.close() }
