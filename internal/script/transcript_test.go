package script

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// printAgain returns the log after one more incarnation, in whose output "|" is a request.
func printAgain(logged []record.Line, output string, ends bool) []record.Line {
	t := newTranscript(logged, Options{}, func(lines []record.Line) { logged = append(logged, lines...) })
	var earlier printed
	for _, line := range logged {
		earlier.add(line)
	}
	t.follow(earlier)
	for position, text := range strings.Split(output, "|") {
		t.Print(record.Stdout, "", []byte(text))
		t.reach(record.Place{Strand: record.MainStrand, Position: position})
	}
	t.finishLines(ends)
	return logged
}

func textOf(lines []record.Line) (text string) {
	for _, line := range lines {
		text += line.Text
	}
	return text
}

func TestEachLineIsLoggedOnceWhereverAScriptDies(t *testing.T) {
	const output = "same\nsame\n1\n2\n|same\n||3\n\n\nno end"
	for first := range len(output) {
		for second := range len(output) {
			logged := printAgain(printAgain(printAgain(nil, output[:first], false), output[:second], false), output, true)
			if got := textOf(logged); got != strings.ReplaceAll(output, "|", "") {
				t.Fatalf("after crashes at bytes %d and %d, the log has %q", first, second, got)
			}
		}
	}
}

func TestALineThatOnlyOneIncarnationPrintsHidesNoOther(t *testing.T) {
	logged := printAgain(nil, "building a cache\nepoch 0\nepoch 1\n", false)
	logged = printAgain(logged, "epoch 1\nepoch 2\ndone\n", true)
	if got := textOf(logged); got != "building a cache\nepoch 0\nepoch 1\nepoch 2\ndone\n" {
		t.Errorf("the log has %q", got)
	}
}

func TestALineIsKnownAgainWhateverTheClockSays(t *testing.T) {
	const first = "2020-01-01 10:00:00,5 began\nsample 1500000000\n"
	logged := printAgain(printAgain(nil, first, false), time.Now().Format(time.DateTime)+" began\nsample 1500000001\n", true)
	if got := textOf(logged); got != first+"sample 1500000001\n" {
		t.Errorf("the log has %q", got)
	}
}

func TestALongLineIsCutBetweenLetters(t *testing.T) {
	output := strings.Repeat("格", maxLineBytes) + "\n"
	logged := printAgain(nil, output, true)
	if textOf(logged) != output || slices.ContainsFunc(logged, func(l record.Line) bool { return len(l.Text) > maxLineBytes || !utf8.ValidString(l.Text) }) {
		t.Errorf("its %d pieces are not the line, each within the limit", len(logged))
	}
}

func TestManyStrandsGetNoMoreOutputThanOne(t *testing.T) {
	var logged int
	output := newTranscript(nil, Options{}, func(lines []record.Line) {
		for _, line := range lines {
			logged += len(line.Strand) + len(line.Text)
		}
	})
	long := strings.Repeat("s", 60_000)
	for i := range 3000 {
		output.Print(record.Stdout, long[i:], []byte("no end"))
	}
	if len(output.partial) > maxUnfinished || logged < maxOutputBytes/2 || logged > maxOutputBytes+3*len(long) {
		t.Errorf("%d lines are held, and %d bytes are logged", len(output.partial), logged)
	}
}

func TestAResumeHoldsFewBytesForEachLoggedLine(t *testing.T) {
	const lines = 100_000
	held := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	logged := make([]record.Line, lines)
	for i := range logged {
		logged[i] = record.Line{Place: record.Place{Strand: strings.Repeat("/", 20)}, Stream: record.Stdout, Text: fmt.Sprintln(i)}
	}
	before, earlier := held(), printed{}
	for _, line := range logged {
		earlier.add(line)
	}
	output := newTranscript(logged, Options{}, nil)
	output.follow(earlier)
	if each := (held() - before) / lines; each > 40 || len(output.repeat("/")) != lines {
		t.Errorf("it holds %d bytes for each", each)
	}
}

func TestASkippedStepShowsItsOwnLinesInOrder(t *testing.T) {
	var logged []record.Line
	for i, strand := range []string{"main/f.1/g.0", "main/f.10", "main", "main/f.1", "main/f.1.0", "main/f.1/a.0"} {
		logged = append(logged, record.Line{Place: record.Place{Strand: strand}, Text: fmt.Sprint(i)})
	}
	if got := textOf(newTranscript(logged, Options{}, nil).repeat("main/f.1")); got != "035" {
		t.Errorf("it shows the lines %s", got)
	}
}

func TestLinesAreHeldOnlyWhileTheyFit(t *testing.T) {
	var held heldLines
	line, count := record.Line{Text: "\n"}, 0
	for range 100_000 {
		if held.hold(line, 1<<20) {
			count++
		}
	}
	if most := 1 << 20 / lineWeight; count == 0 || count > most || held.bytes.Load() <= 1<<20 {
		t.Errorf("%d lines are held of at most %d, and %d bytes count against the limit", count, most, held.bytes.Load())
	}
}
