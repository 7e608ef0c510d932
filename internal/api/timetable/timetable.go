// Package timetable turns a cron expression and a time zone into the times that the journal keeps. So neither the
// parser nor a machine's zone data bears on a replay.
package timetable

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // A node may have no zone data of its own.

	cron "github.com/netresearch/go-cron"

	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// zoneYears is how far ahead a zone's changes are recorded.
	zoneYears = 50
	// starred is the bit by which the parser marks a field that is "*".
	starred = 1 << 63
)

var parser = cron.MustNewParser(cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor | cron.DowOrDom)

// Compile returns the times of an expression from now on.
func Compile(expression, zone string, now time.Time) (*journalpb.Times, error) {
	location, err := time.LoadLocation(zone)
	if err != nil || zone == "" || zone == "Local" {
		return nil, fmt.Errorf("%.100q is not a time zone; name one such as Europe/Zurich or UTC", zone)
	}
	parsed, err := parser.Parse(expression)
	fields, hasFields := parsed.(*cron.SpecSchedule)
	if err == nil && (!hasFields || strings.Contains(expression, "TZ=")) {
		err = errors.New("it may name only times")
	}
	if err != nil {
		return nil, fmt.Errorf(`%.100q is not a cron expression such as "0 2 * * mon-fri": %w`, expression, err)
	}
	if err := checkClear(strings.Fields(expression), fields); err != nil {
		return nil, fmt.Errorf("the cron expression %.100q %w", expression, err)
	}
	times := &journalpb.Times{
		Seconds: fields.Second, Minutes: fields.Minute, Hours: fields.Hour, Days: fields.Dom, Months: fields.Month, Weekdays: fields.Dow,
		EitherDay: (fields.Dom|fields.Dow)&starred == 0,
	}
	// The clocks may have gone back within the last day.
	addOffsets(times, now.In(location).AddDate(0, 0, -1))
	if study.Next(times, now.Unix()) == study.Never {
		return nil, fmt.Errorf("%q names no date that exists", expression)
	}
	return times, nil
}

// checkClear refuses the forms that schedulers read in different ways.
func checkClear(words []string, fields *cron.SpecSchedule) error {
	if len(words) == 6 && (words[2] == "?" || words[4] == "?") {
		return errors.New("seems to end with a year, but the first of six fields is the seconds; leave the year out")
	}
	if n := len(words); n >= 5 && (fields.Dom|fields.Dow)&starred == 0 && (words[n-3][0] == '*' || words[n-1][0] == '*') {
		return errors.New("may mean days that match both its day and its weekday, or either; for either, write a range in place of the *, such as 1-31/2")
	}
	if len(words) >= 5 && slices.ContainsFunc(strings.Split(words[len(words)-1], ","), miscountsSunday) {
		return errors.New("steps through the end of the week, where Sunday may count once or twice; list the weekdays")
	}
	return nil
}

// miscountsSunday reports whether the parser, whose week runs from 0 to 7, gets a range of weekdays such as sat-tue/2 wrong.
func miscountsSunday(weekdays string) bool {
	span, every, _ := strings.Cut(weekdays, "/")
	from, through, _ := strings.Cut(span, "-")
	step, _ := strconv.Atoi(every)
	first, last := bits.TrailingZeros64(weekdaysOf(from)), bits.TrailingZeros64(weekdaysOf(through))
	if step < 2 || first <= last || first > 6 {
		return false
	}
	var meant uint64
	for day := first; day <= last+7; day += step {
		meant |= 1 << (day % 7)
	}
	return meant != weekdaysOf(weekdays)
}

func weekdaysOf(word string) uint64 {
	parsed, _ := parser.Parse("0 0 * * " + word)
	if fields, is := parsed.(*cron.SpecSchedule); is {
		return fields.Dow & (1<<7 - 1)
	}
	return 0
}

func addOffsets(times *journalpb.Times, from time.Time) {
	_, offset := from.Zone()
	times.Offsets = []int32{int32(offset)}
	for at, end := from, from.AddDate(zoneYears, 0, 0); at.Before(end); {
		_, next := at.ZoneBounds()
		if next.IsZero() {
			return
		} else if !next.After(at) { // That happens on the last day of a leap year.
			next = at.Add(time.Hour)
		}
		if _, later := next.Zone(); later != offset {
			offset, times.Changes, times.Offsets = later, append(times.Changes, next.Unix()), append(times.Offsets, int32(later))
		}
		at = next
	}
}
