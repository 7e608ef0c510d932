package search

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// ChunkJobs is how many ids in a row share their columns.
	ChunkJobs = 1024
	// EveryJob is a field in which each job has a value.
	EveryJob = "state"

	// Of a job's arguments, and of its result, the columns have maxLeaves values, the outermost first. They leave out texts,
	// lists and objects that are longer than these. A search for what is left out reads the job.
	maxLeaves, maxTextBytes, maxItems, maxMembers = 64, 256, 8, 32
)

// Column has the values of one field in one chunk: each value once, followed by the places of its jobs in the chunk.
type Column []byte

func (c Column) entries(yield func(value, []byte) bool) {
	for more := true; more && len(c) > 0; {
		v, rest := c.cut()
		places, rest := rest.cut()
		c, more = rest, yield(v, places)
	}
}

// cut returns the first bytes, which follow their length, and the rest.
func (c Column) cut() ([]byte, Column) {
	length, n := uint64(c[0]), 1
	for ; c[n-1] >= 0x80; n++ { // binary.Uvarint is not inlined, and a search makes millions of these calls.
		length += (uint64(c[n]) - 1) << (7 * n)
	}
	return c[n:][:length], c[n:][length:]
}

// Places is a set of a chunk's jobs.
type Places [ChunkJobs / 64]uint64

// Add adds a job.
func (p *Places) Add(id uint64) { p[id%ChunkJobs/64] |= 1 << (id % 64) }

func (p *Places) has(place uint16) bool { return p[place/64]&(1<<(place%64)) != 0 }

// Descending yields the places from the last to the first.
func (p *Places) Descending(yield func(uint64) bool) {
	for i := len(p) - 1; i >= 0; i-- {
		for word := p[i]; word != 0; {
			bit := bits.Len64(word) - 1
			if word &^= 1 << bit; !yield(uint64(i*64 + bit)) {
				return
			}
		}
	}
}

// addPassing adds those of some jobs that have a value in the column which passes.
func (p *Places) addPassing(c Column, among *Places, holds func(value) bool) {
	for v, places := range c.entries {
		if len(places) == 2 && !among.has(binary.LittleEndian.Uint16(places)) || !holds(v) {
			continue
		}
		for ; len(places) > 0; places = places[2:] {
			if place := binary.LittleEndian.Uint16(places); among.has(place) {
				p.Add(uint64(place))
			}
		}
	}
}

// Candidates adds all jobs in a chunk's columns that the query finds, and perhaps others.
func (s *Search) Candidates(found *Places, column func(field string) Column) {
	for _, tests := range s.alternatives {
		if len(tests) == 0 {
			tests = []test{{EveryJob, func(value) bool { return true }}}
		}
		var left Places
		for word := range left {
			left[word] = ^found[word]
		}
		for i := 0; i < len(tests) && left != (Places{}); i++ {
			t, passing := tests[i], Places{}
			passing.addPassing(column(t.field), &left, t.holds)
			s.addUnshown(&passing, &left, t, column)
			left = passing
		}
		for word := range found {
			found[word] |= left[word]
		}
	}
}

// addUnshown adds those of some jobs that may pass a test by a value which its column lacks.
func (s *Search) addUnshown(passing, among *Places, t test, column func(field string) Column) {
	byCover := func(passes func(*reprisev1.AmendJobRequest) bool) {
		passing.addPassing(column(parentField), among, func(parent value) bool {
			return slices.ContainsFunc(s.src.Covers(uint64(parent.float())), func(c *journalpb.Cover) bool { return passes(c.Change) })
		})
	}
	switch tag, isTag := strings.CutPrefix(t.field, "tags."); {
	case inJSON(t.field):
		passing.addPassing(column(skippedField), among, func(v value) bool { return within(t.field, string(v[1:])) })
		for _, c := range s.ofWords[t.field] {
			passing.addPassing(column(t.field), among, c.mayHoldForWord)
		}
		passing.addPassing(column(t.field), among, func(v value) bool { // Earlier releases stored a script's .5 as a text.
			if v[0] != textKind || len(v) == 1 || v[1] > '9' {
				return false
			}
			x, err := strconv.ParseFloat(string(v[1:]), 64)
			return err == nil && t.holds(value(nil).number(x, ""))
		})
	case t.field == readerField:
		passing.addPassing(column(parentField), among, s.sharesMembers)
	case isTag:
		byCover(func(change *reprisev1.AmendJobRequest) bool {
			text, set := change.Tags[tag]
			return set && t.holds(value(nil).text(text))
		})
	case t.field == holdField && t.holds(value(nil).text("false")): // Earlier releases stored only "true".
		passing.addPassing(column(EveryJob), among, func(value) bool { return true })
	case t.field == holdField:
		byCover((*reprisev1.AmendJobRequest).GetHold)
	case t.field == faultField:
		passing.addHaving(column(faultField), among, grid.ListedFaults)
	}
}

// addHaving adds those of some jobs that have at least so many values in a column.
func (p *Places) addHaving(c Column, among *Places, least int) {
	var counts [ChunkJobs]int
	for _, places := range c.entries {
		for ; len(places) > 0; places = places[2:] {
			place := binary.LittleEndian.Uint16(places)
			if counts[place]++; counts[place] == least && among.has(place) {
				p.Add(uint64(place))
			}
		}
	}
}

// Chunk gathers the values of some of a chunk's jobs. The zero value is empty.
type Chunk struct {
	jobs   Places
	fields map[string]*gathered
	to     sink
}

// gathered is a column that is being made.
type gathered struct {
	numbers map[string]int
	values  []string
	places  [][]byte
	// last is the number of the latest value. Most fields have the same one in the next job.
	last int
}

func (g *gathered) add(v value, place uint16) {
	if len(g.values) == 0 || g.values[g.last] != string(v) {
		known := false
		if g.last, known = g.numbers[string(v)]; !known {
			g.last, g.values, g.places = len(g.values), append(g.values, string(v)), append(g.places, nil)
			g.numbers[g.values[g.last]] = g.last
		}
	}
	g.places[g.last] = binary.LittleEndian.AppendUint16(g.places[g.last], place)
}

// Add takes a job that is whole.
func (c *Chunk) Add(job *reprisev1.Job) {
	if c.jobs.Add(job.Id); c.fields == nil {
		c.fields = map[string]*gathered{}
	}
	to := &c.to
	to.take = func(field string, v value) {
		g := c.fields[field]
		if g == nil {
			g = &gathered{numbers: map[string]int{}}
			c.fields[field] = g
		}
		g.add(v, uint16(job.Id%ChunkJobs))
	}
	for field, fill := range plainFields {
		to.field = field
		fill(job, to)
	}
	for name, text := range job.Spec.GetTags() {
		to.field = "tags." + name
		to.put(to.buffer.text(text))
	}
	to.outermost("args", document(job, "args"))
	to.outermost("result", document(job, "result"))
}

type namedNode struct {
	field string
	node  gjson.Result
}

// under returns the name of a field's member. Jobs have mostly the same ones, so each is made once.
func (s *sink) under(field, key string) string {
	s.buffer = append(append(append(s.buffer[:0], field...), '.'), key...)
	name, known := s.inner[string(s.buffer)]
	if !known {
		if name = string(s.buffer); s.inner == nil {
			s.inner = map[string]string{}
		}
		s.inner[name] = name
	}
	return name
}

// outermost passes on the values of a document that the columns have room for, and names the fields under which others lie.
func (s *sink) outermost(root string, document gjson.Result) {
	queue := append(s.queue[:0], namedNode{root, document})
	defer func() { s.queue = queue }()
	for i := 0; i < len(queue); i++ {
		next, before := queue[i], len(queue)
		fits := len(next.node.Str) <= maxTextBytes
		if s.field = next.field; next.node.Type == gjson.JSON {
			s.leaf(next.node)
			most := 1 + maxLeaves
			if next.node.IsArray() {
				most = min(most, before+maxItems)
			} else if i > 0 {
				most = min(most, before+maxMembers)
			}
			members(next.node, func(key string, member gjson.Result) bool {
				if fits = len(queue) < most && len(next.field)+1+len(key) <= maxTextBytes; fits {
					queue = append(queue, namedNode{s.under(next.field, key), member})
				}
				return fits
			})
			if !fits {
				queue = queue[:before]
			}
		} else if fits {
			s.leaf(next.node)
		}
		if !fits {
			s.field = skippedField
			s.names(next.field)
		}
	}
}

// Columns yields each field in which the jobs have values, with those laid over its stored column. In other fields, a
// job's former values stay, and make it a candidate in vain.
func (c *Chunk) Columns(stored func(field string) Column) iter.Seq2[string, Column] {
	return func(yield func(string, Column) bool) {
		for field, g := range c.fields {
			for v, places := range stored(field).entries {
				for ; len(places) > 0; places = places[2:] {
					if place := binary.LittleEndian.Uint16(places); !c.jobs.has(place) {
						g.add(v, place)
					}
				}
			}
			var column Column
			for i, v := range g.values {
				column = protowire.AppendBytes(protowire.AppendString(column, v), g.places[i])
			}
			if !yield(field, column) {
				return
			}
		}
	}
}
