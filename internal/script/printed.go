package script

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// A job may log millions of lines, and a runner's memory is shared between researchers. So a resume knows them only by their hashes.

// volume is how much a job has logged.
type volume struct{ bytes, lines int }

func (v *volume) count(line record.Line) {
	if v.bytes += len(line.Text); len(line.Strand) > freeStrandBytes {
		v.bytes += len(line.Strand)
	}
	v.lines++
}

func (v *volume) isFull() bool { return v.bytes > maxOutputBytes || v.lines > maxOutputLines }

// printed is what earlier incarnations have logged.
type printed struct {
	volume
	// positions has that of each source's last line, by the source's hash.
	positions map[uint64]int
	marks     []lineMark
}

// lineMark has hashes of a line's place and its text withoutReadings, and of its whole text.
type lineMark struct {
	key     uint64
	text    uint32
	isTaken bool
}

var lineSeed = maphash.MakeSeed()

func sourceOf(line record.Line) uint64 {
	return maphash.Comparable(lineSeed, source{line.Strand, line.Stream})
}

func markOf(line record.Line) lineMark {
	text := uint32(maphash.String(lineSeed, line.Text))
	line.Text = withoutReadings(line.Text)
	return lineMark{key: maphash.Comparable(lineSeed, line), text: text}
}

func (p *printed) add(line record.Line) {
	if p.positions == nil {
		p.positions = map[uint64]int{}
	}
	from := sourceOf(line)
	p.positions[from], p.marks = max(p.positions[from], line.Position), append(p.marks, markOf(line))
	p.count(line)
}

// sort comes between add and take.
func (p *printed) sort() {
	slices.SortStableFunc(p.marks, func(a, b lineMark) int { return cmp.Compare(a.key, b.key) })
}

// take reports whether a line is logged already. Each since its source's last request stands for only one that is printed again.
func (p *printed) take(line record.Line) bool {
	if last, isKnown := p.positions[sourceOf(line)]; !isKnown || line.Position != last {
		return isKnown && line.Position < last
	}
	wanted := markOf(line)
	at := sort.Search(len(p.marks), func(i int) bool {
		return p.marks[i].key > wanted.key || p.marks[i].key == wanted.key && !p.marks[i].isTaken
	})
	if at == len(p.marks) || p.marks[at].key != wanted.key || p.marks[at].text != wanted.text && !tellsThePresent(line.Text, time.Now()) {
		return false
	}
	p.marks[at].isTaken = true
	return true
}

// lineIndex has the numbers of all lines but the main strand's, in the order of their strands.
type lineIndex struct {
	lines []record.Line
	order []int32
}

func indexLines(lines []record.Line) lineIndex {
	x := lineIndex{lines: lines}
	for i := range lines {
		if lines[i].Strand != record.MainStrand {
			x.order = append(x.order, int32(i))
		}
	}
	slices.SortFunc(x.order, func(a, b int32) int { return strings.Compare(lines[a].Strand, lines[b].Strand) })
	return x
}

// within returns a strand's lines, with those of the strands that it started, in the log's order.
func (x lineIndex) within(strand string) (lines []record.Line) {
	from := func(name string) int {
		return sort.Search(len(x.order), func(i int) bool { return x.lines[x.order[i]].Strand >= name })
	}
	// "0" is the character after "/".
	numbers := slices.Concat(x.order[from(strand):from(strand+"\x00")], x.order[from(strand+"/"):from(strand+"0")])
	slices.Sort(numbers)
	for _, i := range numbers {
		lines = append(lines, x.lines[i])
	}
	return lines
}

// lineWeight is what a line takes in memory beside its texts.
const lineWeight = 100

// heldLines counts the logged lines that a runner holds to show them again, since they are part of its script's memory.
type heldLines struct{ bytes atomic.Int64 }

// hold counts a line, and reports whether all of them fit in so many bytes. With 0, any number does.
func (h *heldLines) hold(line record.Line, room int64) bool {
	return h.bytes.Add(weightOf(line)) <= room || room == 0
}

func weightOf(line record.Line) int64 { return int64(lineWeight + len(line.Text) + len(line.Strand)) }
