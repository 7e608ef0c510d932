package script

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/internal/script/notebook"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	maxLineBytes = 64 << 10
	// A job logs so much. A strand's name counts only if it passes freeStrandBytes, as none does that the script's client gives.
	maxOutputBytes, maxOutputLines, freeStrandBytes = 64 << 20, 4_000_000, 300
	// While maxUnfinished lines wait for their ends, the start of another is logged as it is.
	maxUnfinished = 1024
	// The start of a line is shown after this long, as for a progress bar.
	showPartialAfter = 100 * time.Millisecond
	remarkPrefix     = "reprise: "
)

// source is one strand's use of one stream.
type source struct{ strand, stream string }

type partialLine struct {
	text  []byte
	shown int
}

// transcript cuts a script's output into lines, shows them all, and passes on those that the record lacks.
type transcript struct {
	screens map[string]io.Writer
	keep    func([]record.Line)
	// executed also gets what is shown. It stays empty unless the script is a notebook.
	executed notebook.Copy

	mu        sync.Mutex
	positions map[string]int
	partial   map[source]*partialLine
	// earlier is what other incarnations have logged, and recorded has the lines that skipped steps show again.
	earlier  printed
	recorded lineIndex
	// unmarked is the strand that the main thread is in. It gets the output that names none, as that of other programs.
	unmarked string
	volume
	timer *time.Timer
}

func newTranscript(earlier []record.Line, o Options, keep func([]record.Line)) *transcript {
	return &transcript{
		screens: map[string]io.Writer{record.Stdout: cmp.Or(o.Stdout, io.Discard), record.Stderr: cmp.Or(o.Stderr, io.Discard)}, keep: keep,
		positions: map[string]int{}, partial: map[source]*partialLine{}, recorded: indexLines(earlier), unmarked: record.MainStrand,
	}
}

// follow has the transcript go on from lines that are logged already.
func (t *transcript) follow(logged printed) {
	logged.sort()
	t.earlier, t.volume = logged, logged.volume
}

// turn notes that a thread goes on in another strand. The start of a line is logged as it is, so that it comes before the rest.
func (t *transcript) turn(from, to string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, stream := range []string{record.Stdout, record.Stderr} {
		if each := (source{from, stream}); t.partial[each] != nil {
			t.finishLine(each, true)
		}
	}
	if t.unmarked == from {
		t.unmarked = to
	}
}

// say shows and logs a line of the host's own.
func (t *transcript) say(text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keep([]record.Line{t.remark(record.Place{Strand: record.MainStrand, Position: t.positions[record.MainStrand]}, text)})
}

func (t *transcript) remark(at record.Place, text string) record.Line {
	line := record.Line{Place: at, Stream: record.Stderr, Text: remarkPrefix + text + "\n"}
	t.write(line.Stream, []byte(line.Text))
	return line
}

// reach notes that a strand has made the request at a place.
func (t *transcript) reach(place record.Place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.positions[place.Strand] = place.Position + 1
}

// Print is that of process.Host.
func (t *transcript) Print(stream, strand string, text []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from := source{cmp.Or(strings.ToValidUTF8(strand, "?"), t.unmarked), stream}
	p := cmp.Or(t.partial[from], new(partialLine))
	p.text = append(p.text, text...)
	var lines []record.Line
	whole := 0
	for end := lineEnd(p.text); end > 0; end = lineEnd(p.text[whole:]) {
		lines, whole = t.appendIfNew(lines, from, p.text[whole:whole+end]), whole+end
	}
	if len(t.partial) >= maxUnfinished && t.partial[from] == nil && whole < len(p.text) {
		lines, whole = t.appendIfNew(lines, from, p.text[whole:]), len(p.text)
	}
	t.show(from, p, whole)
	t.keep(lines)
	if p.text, p.shown = p.text[whole:], p.shown-whole; len(p.text) == 0 {
		delete(t.partial, from)
	} else if t.partial[from] = p; t.timer == nil {
		t.timer = time.AfterFunc(showPartialAfter, t.showPartial)
	}
}

// lineEnd returns the length of the first line, or 0 if there is none yet.
func lineEnd(text []byte) int {
	if end := bytes.IndexByte(text[:min(len(text), maxLineBytes)], '\n'); end >= 0 || len(text) <= maxLineBytes {
		return end + 1
	}
	end := maxLineBytes
	for end > maxLineBytes-utf8.UTFMax && !utf8.RuneStart(text[end]) {
		end--
	}
	return end
}

func (t *transcript) appendIfNew(lines []record.Line, from source, text []byte) []record.Line {
	line := record.Line{Place: record.Place{Strand: from.strand, Position: t.positions[from.strand]}, Stream: from.stream}
	line.Text = strings.ToValidUTF8(string(text), "\uFFFD")
	if t.earlier.take(line) || t.isFull() {
		return lines
	}
	lines = append(lines, line)
	if t.count(line); t.isFull() {
		lines = append(lines, t.remark(line.Place, fmt.Sprintf("the script has printed %d MiB in %d lines, and no more is logged", t.bytes>>20, t.lines)))
	}
	return lines
}

func (t *transcript) write(stream string, text []byte) {
	if screen := t.screens[stream]; screen != nil {
		_, _ = screen.Write(text) // The job goes on without a screen.
		t.executed.Print(stream, text)
	}
}

func (t *transcript) show(from source, p *partialLine, through int) {
	if through > p.shown {
		t.write(from.stream, p.text[p.shown:through])
		p.shown = through
	}
}

func (t *transcript) showPartial() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = nil
	for from, p := range t.partial {
		if from.strand == t.unmarked {
			t.show(from, p, len(p.text))
		}
	}
}

// repeat shows what a step printed when it ran, and returns that.
func (t *transcript) repeat(step string) (lines []record.Line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	lines = t.recorded.within(step)
	for _, line := range lines {
		t.write(line.Stream, []byte(line.Text))
	}
	return lines
}

// finishLines shows the unfinished lines. They are kept only if the script has ended, since a resume would print them whole.
func (t *transcript) finishLines(ended bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, from := range slices.SortedFunc(maps.Keys(t.partial), func(a, b source) int { return cmp.Compare(a.strand+a.stream, b.strand+b.stream) }) {
		t.finishLine(from, ended)
	}
}

func (t *transcript) finishLine(from source, keeps bool) {
	p := t.partial[from]
	if t.show(from, p, len(p.text)); keeps {
		t.keep(t.appendIfNew(nil, from, p.text))
	}
	delete(t.partial, from)
}
