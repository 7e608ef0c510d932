package cell

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// An agent needs only the next few commands of a window that is near. The rest would fill its link and its memory,
// which other jobs share. When a command travels changes no record, so none of this is part of the semantics.
const (
	flightCommands = 256
	flightBytes    = 2 << 20
	// leastInFlight keeps a device busy with large commands while an outcome is on its way.
	leastInFlight = 2
)

// Flight is the next commands of one window that have no outcome yet, in order.
type Flight struct {
	Start    model.Time
	Commands []*meshpb.Output
}

func (r *reservation) flight() []*command {
	bytes := 0
	for i, cmd := range r.commands {
		if bytes += len(cmd.json); i == flightCommands || i >= leastInFlight && bytes > flightBytes {
			return r.commands[:i]
		}
	}
	return r.commands
}

// AppendFlights adds those of the windows that start before some time.
func (c *Cell) AppendFlights(flights []Flight, before model.Time) []Flight {
	if c.openCommands == 0 {
		return flights
	}
	for id, r := range c.reservations.entries {
		if id != r.id || r.pending() || r.window.start >= before {
			continue
		}
		if commands := c.outputs(r, r.flight()); len(commands) > 0 {
			flights = append(flights, Flight{r.window.start, commands})
		}
	}
	return flights
}

func (c *Cell) outputs(r *reservation, commands []*command) (outputs []*meshpb.Output) {
	for _, cmd := range commands {
		if cmd.number != 0 { // or it is borrowed
			outputs = append(outputs, c.output(r, cmd))
		}
	}
	return outputs
}

func (c *Cell) near(r *reservation) bool { return r.window.start < model.LeaseEnd(c.now) }

// launch hands over a new command, unless it is to wait.
func (c *Cell) launch(r *reservation, cmd *command) {
	if !c.env.Paces || c.near(r) && slices.Contains(r.flight(), cmd) {
		c.env.Sink.Output(c.output(r, cmd))
	}
}

// refillFlight hands over the commands that have waited, but for so many at the front.
func (c *Cell) refillFlight(r *reservation, flying int) {
	if !c.env.Paces || len(r.commands) <= flying || !c.near(r) {
		return
	}
	flight := r.flight()
	for _, out := range c.outputs(r, flight[min(flying, len(flight)):]) {
		c.env.Sink.Output(out)
	}
}
