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

	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	maxLineBytes = 64 << 10
	// A job logs maxOutputBytes, where each line counts its strand's name and lineOverhead more.
	maxOutputBytes, lineOverhead = 64 << 20, 64
	// While maxUnfinished lines wait for their ends, the start of another is logged as it is.
	maxUnfinished = 1024
	// The start of a line is shown after this long, as for a progress bar.
	showPartialAfter = 100 * time.Millisecond
)

// source is one strand's use of one stream.
type source struct{ strand, stream string }

// tail is the end of what earlier incarnations logged of a source: the lines since its last request, counted by shape.
type tail struct {
	position int
	shapes   map[string]int
}

type partialLine struct {
	text  []byte
	shown int
}

// transcript cuts a script's output into lines, shows them all, and passes on those that the record lacks.
type transcript struct {
	screens map[string]io.Writer
	keep    func([]record.Line)

	mu        sync.Mutex
	positions map[string]int
	partial   map[source]*partialLine
	tails     map[source]*tail
	// within has the recorded lines of each strand.
	within map[string][]*record.Line
	bytes  int
	timer  *time.Timer
}

func newTranscript(earlier []record.Line, o Options, keep func([]record.Line)) *transcript {
	return &transcript{
		screens: map[string]io.Writer{record.Stdout: cmp.Or(o.Stdout, io.Discard), record.Stderr: cmp.Or(o.Stderr, io.Discard)}, keep: keep,
		positions: map[string]int{}, partial: map[source]*partialLine{}, tails: map[source]*tail{}, within: linesWithin(earlier),
	}
}

// linesWithin returns those of each strand but the main one, with those of the strands that it started.
func linesWithin(lines []record.Line) map[string][]*record.Line {
	within := map[string][]*record.Line{}
	for i := range lines {
		for _, strand := range lineage(lines[i].Strand) {
			within[strand] = append(within[strand], &lines[i])
		}
	}
	return within
}

// follow has the transcript go on from lines that are logged already.
func (t *transcript) follow(logged []record.Line) {
	for _, line := range logged {
		from := source{line.Strand, line.Stream}
		if t.tails[from] == nil || t.tails[from].position < line.Position {
			t.tails[from] = &tail{line.Position, map[string]int{}}
		}
		t.tails[from].shapes[shapeOf(line.Text)]++
		t.bytes += costOf(line)
	}
}

func costOf(line record.Line) int { return len(line.Text) + len(line.Strand) + lineOverhead }

// shapeOf leaves out a line's numbers, so that one which tells the time is known again.
func shapeOf(text string) string {
	return strings.Map(func(r rune) rune {
		if '0' <= r && r <= '9' || strings.ContainsRune(" .+-\n", r) {
			return -1
		}
		return r
	}, strings.ReplaceAll(text, "e-", ""))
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
	from := source{cmp.Or(strings.ToValidUTF8(strand, "?"), record.MainStrand), stream}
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
	if logged := t.tails[from]; logged != nil && line.Position <= logged.position {
		if line.Position < logged.position {
			return lines
		}
		if shape := shapeOf(line.Text); logged.shapes[shape] > 0 {
			logged.shapes[shape]--
			return lines
		}
	}
	if t.bytes > maxOutputBytes {
		return lines
	}
	lines = append(lines, line)
	if t.bytes += costOf(line); t.bytes > maxOutputBytes {
		line.Stream, line.Text = record.Stderr, fmt.Sprintf("reprise: the script has printed %d MiB, and no more is logged\n", maxOutputBytes>>20)
		lines = append(lines, line)
		t.write(line.Stream, []byte(line.Text))
	}
	return lines
}

func (t *transcript) write(stream string, text []byte) {
	if screen := t.screens[stream]; screen != nil {
		_, _ = screen.Write(text) // The job goes on without a screen.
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
		if from.strand == record.MainStrand {
			t.show(from, p, len(p.text))
		}
	}
}

// repeat shows what a step printed when it ran, and returns that.
func (t *transcript) repeat(step string) (lines []record.Line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, line := range t.within[step] {
		t.write(line.Stream, []byte(line.Text))
		lines = append(lines, *line)
	}
	return lines
}

// finishLines shows the unfinished lines. They are kept only if the script has ended, since a resume would print them whole.
func (t *transcript) finishLines(ended bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, from := range slices.SortedFunc(maps.Keys(t.partial), func(a, b source) int { return cmp.Compare(a.strand+a.stream, b.strand+b.stream) }) {
		p := t.partial[from]
		if t.show(from, p, len(p.text)); ended {
			t.keep(t.appendIfNew(nil, from, p.text))
		}
	}
	clear(t.partial)
}
