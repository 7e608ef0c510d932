package timeline

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

const (
	columns    = 240
	maxWindows = 2000
	maxSeries  = 24
)

// summary counts a span's records by column.
type summary struct {
	from, to, readTo time.Time
	// first and last bound the whole job.
	first, last time.Time
	// only, if set, is the one process that counts.
	only *uint64

	records                 uint64
	processes               *processes
	windows                 map[windowID]*reprisev1.Reservation
	series                  map[string]*series
	moreWindows, moreSeries bool
	skipped                 bool
	// early has the time of a window's first result, if that is before its start. A long epoch has the time at which it began.
	early map[windowID]time.Time
}

type windowID struct {
	part uint32
	id   uint64
}

func newSummary(from, to time.Time, only *uint64) *summary {
	if !to.After(from) { // A job can start and end in one epoch.
		to = from.Add(time.Millisecond)
	}
	return &summary{
		from: from, to: to, readTo: from, only: only, processes: newProcesses(),
		windows: map[windowID]*reprisev1.Reservation{}, early: map[windowID]time.Time{}, series: map[string]*series{},
	}
}

// learn takes the processes and windows from a block that lies before the span.
func (s *summary) learn(block *reprisev1.Block) error {
	return each(block, func(_ uint32, packed record.Packed) error { return s.follow(packed, block) })
}

// skip notes that records after those learned will not be read. Any of them may have revoked a window.
func (s *summary) skip() {
	s.skipped = true
	for _, window := range s.windows {
		if window.State == "granted" || window.State == "waiting" {
			window.State = "unread"
		}
	}
}

// add counts a block of the span.
func (s *summary) add(block *reprisev1.Block) error {
	s.readTo = block.Time.AsTime()
	column := min(int(float64(s.readTo.Sub(s.from))/float64(s.to.Sub(s.from))*columns), columns-1)
	return each(block, func(_ uint32, packed record.Packed) error {
		s.records++
		if pid, ok := processOf(packed); ok && s.wants(pid) {
			switch packed.Kind() {
			case record.KindDelivery:
				s.processes.count(pid, deliveries, column, 1)
			case record.KindRejection:
				s.processes.count(pid, rejections, column, 1)
			case record.KindEscalation:
				s.processes.count(pid, escalations, column, 1)
			case record.KindTelemetry:
				n := max(s.addTelemetry(packed, column), 1)
				s.records += uint64(n - 1)
				s.processes.count(pid, telemetry, column, n)
			}
		}
		return s.follow(packed, block)
	})
}

func (s *summary) wants(pid uint64) bool { return s.only == nil || *s.only == pid }

// follow applies a record that starts or ends a process or a window.
func (s *summary) follow(packed record.Packed, block *reprisev1.Block) error {
	if kind := packed.Kind(); kind != record.KindProcess && kind != record.KindEscalation && kind != record.KindReservation && kind != record.KindSettings {
		return nil
	}
	decoded, err := packed.Decode()
	if err != nil {
		return err
	}
	at := block.Time
	if event := decoded.GetProcess(); event != nil && s.wants(event.Process) {
		s.processes.meet(event, at)
	} else if event := decoded.GetEscalation(); event.GetAction() == reprisev1.Action_ACTION_TERMINATE {
		s.processes.exit(event.Process, at)
	} else if event := decoded.GetReservation(); event.GetEnd() != 0 {
		s.addWindow(event, at.AsTime())
	} else if event := decoded.GetSettings(); event != nil {
		id := windowID{block.Part, event.Reservation}
		if window := s.windows[id]; window != nil && at.AsTime().Before(window.Start.AsTime()) {
			window.Start, s.early[id] = at, at.AsTime()
		}
	}
	return nil
}

var opening = []reprisev1.ReservationEvent_Kind{
	reprisev1.ReservationEvent_KIND_GRANTED, reprisev1.ReservationEvent_KIND_MOVED, reprisev1.ReservationEvent_KIND_STAND_IN,
}

func (s *summary) addWindow(event *reprisev1.ReservationEvent, at time.Time) {
	id, start, end := windowID{event.Part, event.Id}, time.Unix(0, event.Start), time.Unix(0, event.End)
	known := s.windows[id]
	if known.GetState() == "revoked" {
		return // Its forfeit follows, and says less.
	}
	// A request for the rest of a revoked window still names that time, though it has none until it is granted.
	if opens := slices.Contains(opening, event.Kind); !opens && known == nil && !s.skipped {
		return
	}
	if first, ok := s.early[id]; ok {
		start = first
	}
	if event.Kind == reprisev1.ReservationEvent_KIND_RELEASED && at.Before(end) {
		end = at
	}
	state := format.Name(event.Kind)
	if event.Kind == reprisev1.ReservationEvent_KIND_MOVED {
		state = cmp.Or(known.GetState(), "granted")
	}
	switch {
	case end.Before(s.from) || start.After(s.to) || end.Before(start):
		delete(s.windows, id)
	case known == nil && len(s.windows) == maxWindows:
		s.moreWindows = true
	default:
		s.windows[id] = &reprisev1.Reservation{
			Job: event.Job, Part: event.Part, Id: event.Id, Device: event.Device, Borrowed: event.Borrowed,
			Start: timestamppb.New(start), End: timestamppb.New(end), State: state,
		}
	}
}

// The fields of reprisev1.Telemetry, which is too frequent to decode in full.
const nameField, intsField, floatsField = 2, 3, 4

// addTelemetry returns how many numbers the record holds.
func (s *summary) addTelemetry(packed record.Packed, column int) (count int) {
	var name []byte
	for _, message, _ := nextField(packed); len(message) > 0; {
		field, content, rest := nextField(message)
		message = rest
		switch field {
		case nameField:
			name = content
		case intsField, floatsField:
			count += len(content) / 8
			if series := s.seriesNamed(name); series != nil {
				series.add(column, content, field == floatsField)
			}
		}
	}
	return count
}

func (s *summary) seriesNamed(name []byte) *series {
	found := s.series[string(name)]
	if found == nil && len(s.series) == maxSeries {
		s.moreSeries = true
	} else if found == nil {
		found = new(series)
		s.series[string(name)] = found
	}
	return found
}

// snapshot shares nothing that will change.
func (s *summary) snapshot() *reprisev1.Timeline {
	out := &reprisev1.Timeline{
		From: timestamppb.New(s.from), To: timestamppb.New(s.to), ReadTo: timestamppb.New(s.readTo),
		First: timestamppb.New(s.first), Last: timestamppb.New(s.last), Columns: columns, Records: s.records,
		Tracks: s.processes.tracks(s.from), MoreWindows: s.moreWindows, MoreSeries: s.moreSeries,
	}
	for _, window := range s.windows {
		out.Windows = append(out.Windows, proto.CloneOf(window))
	}
	slices.SortFunc(out.Windows, func(a, b *reprisev1.Reservation) int {
		return cmp.Or(cmp.Compare(a.Device, b.Device), a.Start.AsTime().Compare(b.Start.AsTime()), cmp.Compare(a.Id, b.Id))
	})
	for name, series := range s.series {
		out.Series = append(out.Series, series.snapshot(name))
	}
	slices.SortFunc(out.Series, func(a, b *reprisev1.Series) int { return cmp.Compare(a.Name, b.Name) })
	return out
}
