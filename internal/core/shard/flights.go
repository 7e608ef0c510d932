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

// flying is the part of a slot that knows its cell's commands while the cell cannot be asked.
type flying struct {
	flights []cell.Flight
	// flightsDue says that the cell was away when they were last wanted.
	flightsDue bool
}

// filedFlight is a flight of a cell on the disk. It stays there too until its window is near.
type filedFlight struct {
	start   model.Time
	encoded stored.Bytes
}

// Flights returns the next commands without an outcome, of each window that its agent knows by now. It leaves no cell out.
// The grid's time may be later than the cells' by some lag.
func (s *Set) Flights(lag time.Duration) (flights []cell.Flight) {
	near := model.LeaseEnd(s.time + min(model.Time(lag), LookAhead))
	for _, sl := range s.slots {
		switch {
		case sl.image != nil:
			sl.flights = sl.image.readFlights(sl.flights, near)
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
	sl.flying = flying{flights: sl.cell.AppendFlights(nil, model.LeaseEnd(s.time)+LookAhead)}
}

// fileFlights writes a cell's flights at the end of a file.
func fileFlights(c *cell.Cell, file stored.File) (filed []filedFlight, err error) {
	for _, flight := range c.AppendFlights(nil, model.Time(1<<63-1)) {
		encoded, at := model.Marshal(&meshpb.Outputs{Outputs: flight.Commands}), file.Size()
		if _, err := file.Write(encoded); err != nil {
			return nil, err
		}
		filed = append(filed, filedFlight{flight.Start, stored.Section(file, at, int64(len(encoded)))})
	}
	return filed, nil
}

// readFlights adds the flights that have come near. One that cannot be read is tried again the next time.
func (i *image) readFlights(flights []cell.Flight, near model.Time) []cell.Flight {
	left := i.flights[:0]
	for _, filed := range i.flights {
		if filed.start < near {
			var outputs meshpb.Outputs
			if encoded, err := stored.Read(filed.encoded); err == nil && proto.Unmarshal(encoded, &outputs) == nil {
				flights = append(flights, cell.Flight{Start: filed.start, Commands: outputs.Outputs})
				continue
			}
		}
		left = append(left, filed)
	}
	i.flights = left
	return flights
}
