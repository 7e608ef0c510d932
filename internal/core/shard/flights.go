package shard

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// LookAhead is how much further a slot knows its cell's flights, which covers a long trip of the cell or a stall of its lane.
const LookAhead = model.Time(5 * time.Second)

// Flight is the next commands of one window that have no outcome yet. Those of a cell on the disk stay there, but for the moment of their sending.
type Flight struct {
	Start       model.Time
	Cell        model.CellID
	Reservation uint64
	// The commands are numbered from First through Last, and have about so many bytes.
	First, Last uint64
	Bytes       int

	commands []*meshpb.Output
	filed    stored.Bytes
}

// NewFlight takes at least one command.
func NewFlight(start model.Time, commands []*meshpb.Output) Flight {
	head := commands[0]
	f := Flight{Start: start, Cell: model.CellID(head.Cell), Reservation: head.Reservation, First: head.Number, Last: commands[len(commands)-1].Number, commands: commands}
	for _, command := range commands {
		f.Bytes += proto.Size(command.Payload)
	}
	return f
}

// Commands returns them in order, or none if the disk fails.
func (f *Flight) Commands() []*meshpb.Output {
	if f.filed == nil {
		return f.commands
	}
	var outputs meshpb.Outputs
	if encoded, err := stored.Read(f.filed); err != nil || proto.Unmarshal(encoded, &outputs) != nil {
		return nil
	}
	return outputs.Outputs
}

// flying is the part of a slot that knows its cell's commands while the cell cannot be asked.
type flying struct {
	flights []Flight
	// flightsDue says that the cell was away when they were last wanted.
	flightsDue bool
}

// Flights returns that of each window that its agent knows by now. It leaves no cell out.
// The grid's time may be later than the cells' by some lag.
func (s *Set) Flights(lag time.Duration) (flights []Flight) {
	near := model.LeaseEnd(s.time + min(model.Time(lag), LookAhead))
	for _, sl := range s.slots {
		switch {
		case sl.image != nil:
			sl.flights = sl.image.flights
		case sl.away:
			sl.flightsDue = true
		default:
			s.noteFlights(sl)
		}
		for _, flight := range sl.flights {
			if flight.Start < near {
				flights = append(flights, flight)
			}
		}
	}
	return flights
}

func (s *Set) noteFlights(sl *slot) {
	sl.flying = flying{flights: flightsOf(sl.cell, model.LeaseEnd(s.time)+LookAhead)}
}

func flightsOf(c *cell.Cell, before model.Time) (flights []Flight) {
	for _, flight := range c.AppendFlights(nil, before) {
		flights = append(flights, NewFlight(flight.Start, flight.Commands))
	}
	return flights
}

// fileFlights writes a cell's flights at the end of a file.
func fileFlights(c *cell.Cell, file stored.File) ([]Flight, error) {
	flights := flightsOf(c, model.Time(1<<63-1))
	for i := range flights {
		encoded, at := model.Marshal(&meshpb.Outputs{Outputs: flights[i].commands}), file.Size()
		if _, err := file.Write(encoded); err != nil {
			return nil, err
		}
		flights[i].commands, flights[i].filed = nil, stored.Section(file, at, int64(len(encoded)))
	}
	return flights, nil
}
