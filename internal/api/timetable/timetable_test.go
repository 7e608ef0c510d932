package timetable_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	cron "github.com/netresearch/go-cron"

	"github.com/reprise-grid/reprise/internal/api/timetable"
	"github.com/reprise-grid/reprise/internal/core/study"
)

func TestLocalTimesAcrossChangesOfTheClocks(t *testing.T) {
	for _, c := range []struct{ name, cron, zone, from, want string }{
		{"a skipped time comes at the jump", "30 2 * * *", "Europe/Zurich", "2027-03-27T00:00:00Z", "03-27 02:30+01:00, 03-28 03:00+02:00, 03-29 02:30+02:00"},
		{"skipped times come once", "0,30 2,3 * * *", "Europe/Zurich", "2027-03-28T00:00:00Z", "03-28 03:00+02:00, 03-28 03:30+02:00, 03-29 02:00+02:00"},
		{"a repeated time comes once", "30 2 * * *", "Europe/Zurich", "2027-10-30T12:00:00Z", "10-31 02:30+02:00, 11-01 02:30+01:00"},
		{"also from within the repeat", "30 2 * * *", "Europe/Zurich", "2027-10-31T01:10:00Z", "11-01 02:30+01:00"},
		{"every hour keeps its spacing in autumn", "30 * * * *", "Europe/Zurich", "2027-10-31T00:00:00Z", "10-31 02:30+02:00, 10-31 02:30+01:00, 10-31 03:30+01:00"},
		{"and in spring", "30 * * * *", "Europe/Zurich", "2027-03-28T00:00:00Z", "03-28 01:30+01:00, 03-28 03:30+02:00"},
		{"a jump of half an hour", "15 2 * * *", "Australia/Lord_Howe", "2027-10-02T00:00:00Z", "10-03 02:30+11:00, 10-04 02:15+11:00"},
		{"a skipped midnight", "@daily", "America/Santiago", "2027-09-04T12:00:00Z", "09-05 01:00-03:00, 09-06 00:00-03:00"},
		{"a day or a weekday", "0 9 13 * fri", "Asia/Kathmandu", "2027-01-07T00:00:00Z", "01-08 09:00+05:45, 01-13 09:00+05:45, 01-15 09:00+05:45"},
		{"odd days", "0 9 */2 * *", "UTC", "2027-01-07T00:00:00Z", "01-07 09:00+00:00, 01-09 09:00+00:00"},
		{"odd days or a weekday", "0 9 1-31/2 * fri", "UTC", "2027-01-07T00:00:00Z", "01-07 09:00+00:00, 01-08 09:00+00:00"},
		{"seconds first", "0 30 2 ? * fri", "UTC", "2027-01-07T00:00:00Z", "01-08 02:30+00:00, 01-15 02:30+00:00"},
		{"a step through Sunday", "0 0 * * 1-7/2,fri-sun/2", "UTC", "2027-01-08T01:00:00Z", "01-10 00:00+00:00, 01-11 00:00+00:00"},
		{"a leap day", "0 0 29 feb *", "UTC", "2027-01-07T00:00:00Z", "02-29 00:00+00:00, 02-29 00:00+00:00"},
		{"Sunday as 7", "0 0 * * 7", "UTC", "2027-01-07T00:00:00Z", "01-10 00:00+00:00, 01-17 00:00+00:00"},
	} {
		from, _ := time.Parse(time.RFC3339, c.from)
		zone, _ := time.LoadLocation(c.zone)
		times, err := timetable.Compile(c.cron, c.zone, from)
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for at := from.Unix(); len(got) <= strings.Count(c.want, ","); {
			at = study.Next(times, at)
			got = append(got, time.Unix(at, 0).In(zone).Format("01-02 15:04-07:00"))
		}
		if strings.Join(got, ", ") != c.want {
			t.Errorf("%s: %v, not %s", c.name, got, c.want)
		}
	}
}

func TestTimesAwayFromTheJumpsAreTheParsersOwn(t *testing.T) {
	now, r := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), rand.New(rand.NewPCG(1, 2))
	for _, name := range []string{"Europe/Zurich", "America/New_York", "Australia/Sydney", "Asia/Kolkata"} {
		for _, expression := range []string{"*/7 9-17 * * mon-fri", "5 12 31 * *", "59 23 * dec sat", "0 6 1,15 */3 *"} {
			zone, _ := time.LoadLocation(name)
			reference, _ := cron.ParseStandard(expression)
			times, err := timetable.Compile(expression, name, now)
			if err != nil {
				t.Fatal(err)
			}
			for range 200 {
				at := time.Unix(now.Unix()+r.Int64N(48*365*86400), 0).In(zone)
				if got, want := study.Next(times, at.Unix()), reference.Next(at); got != want.Unix() {
					t.Fatalf("%q after %v: %v, not %v", expression, at, time.Unix(got, 0).In(zone), want)
				}
			}
		}
	}
}

func TestBadTimesAreRefused(t *testing.T) {
	for _, bad := range [][2]string{
		{"", "UTC"}, {"61 * * * *", "UTC"}, {"0 0 30 feb *", "UTC"}, {"@every 5m", "UTC"}, {"TZ=Asia/Tokyo 0 2 * * *", "UTC"},
		{"0 2 * * ? *", "UTC"}, {"*/5 * ? * 2 *", "UTC"}, {"0 2 */2 * mon", "UTC"}, {"0 0 2 13 * */2", "UTC"}, {"0 2 * * sat-tue/2", "UTC"},
		{"@daily", ""}, {"@daily", "Local"}, {"@daily", "Mars/Olympus"},
	} {
		if _, err := timetable.Compile(bad[0], bad[1], time.Now()); err == nil {
			t.Errorf("%q is accepted", bad)
		}
	}
}
