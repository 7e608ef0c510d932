package commands

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

// What the debugger's commands share: the notation for places and pids, and the layout of events.

const placeHelp = "A PLACE is JOB[.PART][@EPOCH[:INDEX]]. Each record that inspect, why and diff print has one, such\nas 7.0@412:3, to pass to the next command."

var placeSyntax = regexp.MustCompile(`^([1-9]\d{0,17})(?:\.(\d{1,9}))?(?:@([1-9]\d{0,17})(?::(\d{1,9}))?)?$`)

// place is a job, narrowed as far as the user has said.
type place struct {
	job, epoch  uint64
	part, index *uint32
}

// parsePlace reads a place. epoch is that of the flag --epoch, or 0.
func parsePlace(text string, epoch uint64) (place, error) {
	match := placeSyntax.FindStringSubmatch(text)
	if match == nil {
		return place{}, fmt.Errorf("%q is neither a job's number nor a place such as 7.0@412:3; `reprise jobs` lists the jobs", text)
	} else if match[3] != "" && epoch != 0 {
		return place{}, fmt.Errorf("%s names an epoch already; leave out --epoch", text)
	}
	number := func(digits string) uint64 {
		n, _ := strconv.ParseUint(digits, 10, 64) // The pattern allows only what fits, or nothing.
		return n
	}
	optional := func(digits string) *uint32 {
		if digits == "" {
			return nil
		}
		return new(uint32(number(digits)))
	}
	return place{job: number(match[1]), part: optional(match[2]), epoch: max(epoch, number(match[3])), index: optional(match[4])}, nil
}

func placeText(p *reprisev1.Place) string {
	return fmt.Sprintf("%d.%d@%d:%d", p.Job, p.Part, p.Epoch, p.Index)
}

// pidFlag is a flag that holds a pid, as a number or as PART.N. It is nil until it is set.
type pidFlag struct{ pid **uint64 }

func (pidFlag) String() string { return "" }
func (pidFlag) Type() string   { return "pid" }

func (f pidFlag) Set(text string) error {
	pid, err := strconv.ParseUint(text, 10, 64)
	if partText, numberText, split := strings.Cut(text, "."); split {
		var part uint64
		if part, err = strconv.ParseUint(partText, 10, 32); err == nil {
			pid, err = strconv.ParseUint(numberText, 10, 32)
		}
		pid |= part << 32
	}
	if err != nil {
		return fmt.Errorf("%q is not a process; use its pid, or PART.N", text)
	}
	*f.pid = &pid
	return nil
}

// addEvent adds an event's place and text after a label. A traceback takes further rows.
func (t *table) addEvent(label string, event *reprisev1.Event) {
	where := fmt.Sprintf("@%d", event.Epoch)
	if event.Place != nil {
		where = placeText(event.Place)
	}
	for line := range strings.Lines(event.Text) {
		t.rows = append(t.rows, label+"\t"+where+"\t"+format.Text(strings.TrimSuffix(line, "\n")))
		label, where = "", ""
	}
}

// describeBasis says what an answer about a script's job rests on. It is empty for nil.
func describeBasis(b *reprisev1.Basis) string {
	t := new(table)
	t.addBasis(b)
	return t.String()
}

func (t *table) addBasis(b *reprisev1.Basis) {
	t.detail("computed again", b.GetComputed())
	t.detail("only read", b.GetRead())
}

// more returns a line that counts what a list leaves out, if it does.
func more(indent string, total uint64, shown int, what string) string {
	if total <= uint64(shown) {
		return ""
	}
	return fmt.Sprintf("%s... and %d more %s\n", indent, total-uint64(shown), what)
}
