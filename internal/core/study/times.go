package study

import (
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Never is the next time of a schedule that has none.
const Never = math.MaxInt64

const (
	minute, hour, day = 60, 60 * 60, 24 * 60 * 60
	// No two leap days are further apart than longestWait.
	longestWait = 8 * 366 * day
	everyHour   = 1<<24 - 1
)

func has(set uint64, value int64) bool { return set>>uint64(value)&1 == 1 }

// Sound reports whether Next can use some times.
func Sound(t *journalpb.Times) bool {
	const everyMinute = 1<<60 - 1
	return t != nil && len(t.Offsets) == len(t.Changes)+1 && slices.IsSorted(t.Changes) &&
		t.Seconds&everyMinute != 0 && t.Minutes&everyMinute != 0 && t.Hours&everyHour != 0
}

// Next returns the first of some times after a second, counted from 1970.
//
// A local time that the clocks skip comes at their jump, and one that they repeat comes only the first time.
// Times for every hour follow the clocks instead, and so keep their spacing.
func Next(t *journalpb.Times, after int64) int64 {
	from, stated := after+1, t.Hours&everyHour != everyHour
	period, _ := slices.BinarySearch(t.Changes, from)
	for ; ; period++ {
		offset := int64(t.Offsets[period])
		earliest := from + offset
		if stated && period > 0 {
			earliest = max(earliest, t.Changes[period-1]+int64(t.Offsets[period-1]))
		}
		local := nextLocal(t, earliest)
		if local == Never {
			return Never
		} else if period == len(t.Changes) || local-offset < t.Changes[period] {
			return local - offset
		}
		if from = t.Changes[period]; stated && local < from+int64(t.Offsets[period+1]) {
			return from
		}
	}
}

// Merged returns how many local times come at a second that Next has returned, besides the first. Only a jump of the clocks has any.
func Merged(t *journalpb.Times, at int64) (further uint64) {
	period, jumps := slices.BinarySearch(t.Changes, at)
	if !jumps || t.Hours&everyHour == everyHour {
		return 0
	}
	first := at + int64(t.Offsets[period])
	last := min(at+int64(t.Offsets[period+1]), first+day)
	for local := nextLocal(t, first); local < last; further++ {
		if local = nextLocal(t, local+1); local > last {
			break
		}
	}
	return further
}

// nextLocal returns the first reading of a local clock that matches, from some reading on.
func nextLocal(t *journalpb.Times, from int64) int64 {
	for at := max(from, 0); at < from+longestWait; {
		step := int64(1)
		switch {
		case !has(t.Hours, at%day/hour):
			step = hour
		case !has(t.Minutes, at%hour/minute):
			step = minute
		case !has(t.Seconds, at%minute):
		case onDate(t, at):
			return at
		default:
			for step = day; !onDate(t, at+day) && at < from+longestWait; {
				at += day
			}
		}
		at += step - at%step
	}
	return Never
}

func onDate(t *journalpb.Times, local int64) bool {
	const firstWeekday = 4
	_, month, date := time.Unix(local, 0).UTC().Date()
	byDate, byWeekday := has(t.Days, int64(date)), has(t.Weekdays, (local/day+firstWeekday)%7)
	return has(t.Months, int64(month)) && (byDate && byWeekday || t.EitherDay && (byDate || byWeekday))
}
