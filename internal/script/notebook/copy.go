package notebook

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
)

const (
	// A cell keeps so much of what it prints. The job's log has the rest.
	maxPrintedBytes = 4 << 20
	// outputBytes is what an output takes besides its content.
	outputBytes = 256
	// DigestMark begins a Digest.
	DigestMark = "shown:"
)

// Event is what the process that runs a notebook tells of it. One of Book, Cell, Output and Clear is set.
type Event struct {
	// Book is the notebook, without outputs.
	Book map[string]json.RawMessage
	// Cell is the position of the one that begins, and Count its execution count.
	Cell  *int
	Count int
	// Output is in the notebook's format. If it Updates, it only replaces those that have its Display.
	Output  json.RawMessage
	Display string
	Updates bool
	// Clear removes the cell's outputs, or if it Waits, has the next one do so.
	Clear, Waits bool
}

// output is a stream's text, or else a whole one.
type output struct {
	stream, display string
	text            []byte
	whole           map[string]json.RawMessage
}

func (o *output) bytes() int {
	size := outputBytes + len(o.text) + len(o.display)
	for key, value := range o.whole {
		size += outputBytes + len(key) + len(value)
	}
	return size
}

func (o *output) MarshalJSON() ([]byte, error) {
	if o.whole != nil {
		return json.Marshal(o.whole)
	}
	return json.Marshal(map[string]any{"output_type": "stream", "name": o.stream, "text": slices.Collect(strings.Lines(string(o.text)))})
}

// cell is one that has begun.
type cell struct {
	position, count, printed int
	outputs                  []*output
}

// Copy is a notebook with what its cells have given so far. It is safe for concurrent use, and the zero value has heard nothing.
type Copy struct {
	mu    sync.Mutex
	book  map[string]json.RawMessage
	cells []*cell
	// clears says that the next output replaces those of its cell.
	clears bool
	bytes  int
}

// Bytes says how much memory it holds.
func (c *Copy) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.bytes)
}

// Begun reports whether it has a notebook.
func (c *Copy) Begun() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.book != nil
}

// Hear takes the next event.
func (c *Copy) Hear(e Event) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case e.Book != nil:
		c.book, c.bytes = e.Book, c.bytes+(&output{whole: e.Book}).bytes()
	case e.Cell != nil:
		c.cells, c.clears, c.bytes = append(c.cells, &cell{position: *e.Cell, count: e.Count}), false, c.bytes+outputBytes
	case len(c.cells) == 0:
	case e.Clear:
		if c.clears = true; !e.Waits {
			c.current()
		}
	default:
		shown := &output{display: e.Display}
		if err := json.Unmarshal(e.Output, &shown.whole); err != nil || shown.whole == nil {
			return errors.Join(errors.New("a cell's output is no JSON object"), err)
		} else if e.Updates {
			c.update(shown)
		} else {
			c.add(shown)
		}
	}
	return nil
}

// current returns the running cell, ready for an output.
func (c *Copy) current() *cell {
	running := c.cells[len(c.cells)-1]
	if c.clears {
		for _, each := range running.outputs {
			c.bytes -= each.bytes()
		}
		running.outputs, running.printed, c.clears = nil, 0, false
	}
	return running
}

func (c *Copy) add(o *output) {
	running := c.current()
	running.outputs, c.bytes = append(running.outputs, o), c.bytes+o.bytes()
}

func (c *Copy) update(shown *output) {
	for _, each := range c.cells {
		for i, old := range each.outputs {
			if old.display != "" && old.display == shown.display {
				each.outputs[i], c.bytes = shown, c.bytes+shown.bytes()-old.bytes()
			}
		}
	}
}

// Print adds to a stream of the running cell. Between two other outputs each stream is one text, as their order is not known.
func (c *Copy) Print(stream string, text []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.cells) == 0 {
		return
	}
	running := c.current()
	room := maxPrintedBytes - running.printed
	if room < 0 {
		return
	} else if running.printed += len(text); len(text) > room {
		text = fmt.Appendf(text[:room:room], "\nreprise: the cell has printed %d MiB, and `reprise logs --output` has more\n", maxPrintedBytes>>20)
	}
	for _, last := range slices.Backward(running.outputs) {
		if last.whole != nil {
			break
		} else if last.stream == stream {
			last.text, c.bytes = append(last.text, text...), c.bytes+len(text)
			return
		}
	}
	c.add(&output{stream: stream, text: slices.Clone(text)})
	if n := len(running.outputs); n > 1 && stream == "stdout" && running.outputs[n-2].whole == nil {
		slices.Reverse(running.outputs[n-2:])
	}
}

// Fail tells why the notebook has ended in the running cell, unless that shows an exception already.
func (c *Copy) Fail(why string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isError := func(o *output) bool { return o.whole["ename"] != nil }
	if c.clears = false; len(c.cells) > 0 && !slices.ContainsFunc(c.current().outputs, isError) {
		said, _ := json.Marshal(why) // Any string can be.
		c.add(&output{whole: map[string]json.RawMessage{
			"output_type": []byte(`"error"`), "ename": []byte(`"JobEnded"`), "evalue": said, "traceback": fmt.Appendf(nil, "[%s]", said),
		}})
	}
}

// Write writes the notebook's file.
func (c *Copy) Write(to io.Writer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var listed []map[string]json.RawMessage
	if err := json.Unmarshal(c.book["cells"], &listed); err != nil {
		return err
	}
	cells := make([]map[string]any, len(listed))
	for i := range listed {
		cells[i] = loose(listed[i])
	}
	for _, ran := range c.cells {
		if ran.position >= 0 && ran.position < len(cells) {
			cells[ran.position]["execution_count"], cells[ran.position]["outputs"] = ran.count, append([]*output{}, ran.outputs...)
		}
	}
	book, encoder := loose(c.book), json.NewEncoder(to)
	book["cells"] = cells
	encoder.SetIndent("", " ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(book)
}

func loose(object map[string]json.RawMessage) map[string]any {
	members := make(map[string]any, len(object))
	for key, value := range object {
		members[key] = value
	}
	return members
}

// address is in the text of most objects, as of each line of a plot.
var address = regexp.MustCompile(`\b0x[0-9a-f]{6,}`)

// Digest is equal for two runs whose cells showed the same values and pictures. It leaves out what they printed, and the forms that hold random ids.
func (c *Copy) Digest() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	hash := sha256.New()
	for _, ran := range c.cells {
		for _, each := range ran.outputs {
			var data map[string]json.RawMessage
			if json.Unmarshal(each.whole["data"], &data) == nil && !timing.Match(data["text/plain"]) {
				fmt.Fprintf(hash, "%d %s %s\n", ran.count, address.ReplaceAll(data["text/plain"], nil), cmp.Or(string(data["image/png"]), string(data["image/jpeg"])))
			}
		}
	}
	return fmt.Sprintf("%s%x", DigestMark, hash.Sum(nil))
}

var timing = regexp.MustCompile(`^(CPU times: |Wall time: |Compiler +: |Parser +: |The slowest run took )| per loop \(mean `)

// IsTiming reports whether a line is one that %time or %timeit prints.
func IsTiming(line string) bool { return timing.MatchString(line) }
