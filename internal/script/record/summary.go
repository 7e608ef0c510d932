package record

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/script/notebook"
)

// script.proto states these limits.
const (
	maxIncarnations, maxLines, maxBatches, maxNames = 100, 2000, 200, 200
	maxShownBytes, maxSourceBytes                   = 2000, 1 << 20
	maxPackages                                     = 1000
	// MaxOutputs is how many names a script may save files under.
	MaxOutputs = 10_000
)

// Summary reads a record of any length into a reprisev1.Script.
type Summary struct {
	script *reprisev1.Script
	// batches has those that are listed, by tag, and tags has their order.
	batches map[int64]*reprisev1.ScriptBatch
	tags    []int64
	emitted map[string]*reprisev1.Variable
	value   func(*reprisev1.Telemetry) string
	outputs map[string]*reprisev1.ScriptFile
	// arriving and sourceBytes are for the sources of format 1.
	arriving    loggedFile
	sourceBytes int
}

// NewSummary returns an empty summary, which writes emitted values with the given function.
func NewSummary(m *Manifest, value func(*reprisev1.Telemetry) string) *Summary {
	s := &Summary{
		script: &reprisev1.Script{Main: m.Main, Args: m.Args}, value: value,
		batches: map[int64]*reprisev1.ScriptBatch{}, emitted: map[string]*reprisev1.Variable{}, outputs: map[string]*reprisev1.ScriptFile{},
	}
	for _, f := range m.Files {
		s.script.Files = append(s.script.Files, f.listed())
	}
	return s
}

// Script returns what has been read.
func (s *Summary) Script() *reprisev1.Script {
	s.script.Outputs = slices.SortedFunc(maps.Values(s.outputs), func(a, b *reprisev1.ScriptFile) int { return strings.Compare(a.Name, b.Name) })
	return s.script
}

func (f File) listed() *reprisev1.ScriptFile {
	return &reprisev1.ScriptFile{Name: cut(f.Name), Size: uint64(max(f.Size, 0)), Sha256: cut(f.SHA256), Input: f.Input, Kind: cut(f.Kind), Form: cut(f.Form)}
}

// AddSources gives a summary the texts of the script and its modules. It passes over any that cannot be fetched, as they may still be on their way.
func AddSources(script *reprisev1.Script, fetch func(sha256 string, size int64) ([]byte, error)) {
	left := uint64(maxSourceBytes)
	for _, f := range script.GetFiles() {
		if f.Input || f.Size > left {
			continue
		}
		if content, err := fetch(f.Sha256, int64(f.Size)); err == nil {
			code, _ := notebook.CodeOf(f.Name, content) // One that cannot be read shows nothing.
			f.Text, left = sourceText([]byte(code)), left-f.Size
		}
	}
}

func sourceText(content []byte) string {
	return strings.TrimPrefix(strings.ToValidUTF8(string(content), "\uFFFD"), "\uFEFF")
}

// Add takes the job's next record. at and when say where it lies.
func (s *Summary) Add(r *reprisev1.Record, at *reprisev1.Place, when *timestamppb.Timestamp) {
	if batch := s.batches[r.GetSent().GetTag()]; batch != nil && !batch.Borrowed {
		if reply := ReplyOf(r); reply.Total > 0 {
			if batch.Outcomes++; reply.Error != "" {
				batch.Failed++
			}
		}
	}
	t := r.GetTelemetry()
	switch v := Decode(t).(type) {
	case *Line:
		line := &reprisev1.PrintedLine{Text: cut(strings.TrimSuffix(v.Text, "\n")), Stderr: v.Stream == Stderr}
		s.script.OutputOmitted += keepLast(&s.script.Output, line, maxLines)
	case *Entry:
		s.addEntry(v, at, when)
	case *State:
		s.addState(v, when)
	case *Environment:
		s.addEnvironment(v)
	case *End:
		s.script.Traceback = v.Traceback
	default:
		s.addOther(t)
	}
}

// keepLast appends to a list of bounded length, and returns how many elements that dropped.
func keepLast[T any](list *[]T, element T, most int) uint64 {
	dropped := max(len(*list)+1-most, 0)
	*list = append((*list)[dropped:], element)
	return uint64(dropped)
}

func cut(text string) string {
	if len(text) <= maxShownBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxShownBytes], "") + "..."
}

func (s *Summary) addEntry(e *Entry, at *reprisev1.Place, when *timestamppb.Timestamp) {
	if saved := e.Output(); saved != nil && (len(s.outputs) < MaxOutputs || s.outputs[cut(saved.Name)] != nil) {
		s.outputs[cut(saved.Name)] = saved.listed()
	}
	if module := e.Module(); module != nil && len(s.script.Files) < MaxOutputs {
		s.script.Files = append(s.script.Files, module.listed())
	}
	if e.Op != OpSubmit {
		return
	}
	batch := &reprisev1.ScriptBatch{Line: cut(e.Line), Time: when, Place: at, Request: cut(e.Ask), Commands: uint32(e.Commands), Borrowed: e.Borrowed}
	if e.Borrowed { // Only a whole batch is lent, and its replies come first.
		batch.Outcomes = batch.Commands
	}
	if len(s.tags) == maxBatches {
		delete(s.batches, s.tags[0])
	}
	keepLast(&s.tags, e.Tag(), maxBatches)
	s.batches[e.Tag()] = batch
	s.script.BatchesOmitted += keepLast(&s.script.Batches, batch, maxBatches)
}

func (s *Summary) latest() *reprisev1.Incarnation {
	if n := len(s.script.Incarnations); n > 0 {
		return s.script.Incarnations[n-1]
	}
	return nil
}

func (s *Summary) addState(state *State, when *timestamppb.Timestamp) {
	if in := s.latest(); in == nil || int(in.Number) != state.Incarnation {
		keepLast(&s.script.Incarnations, &reprisev1.Incarnation{Number: uint32(state.Incarnation), StartedAt: when}, maxIncarnations)
	}
	// One that was only paused may go on.
	if in := s.latest(); state.State == Interrupted {
		in.InterruptedAt, in.Interruption = when, cut(state.Why)
	} else {
		in.InterruptedAt, in.Interruption = nil, ""
	}
}

func (s *Summary) addEnvironment(e *Environment) {
	in := s.latest()
	if in == nil {
		return
	}
	in.Python, in.Platform, in.Packages = cut(e.Python), cut(e.Platform), nil
	names := slices.Sorted(maps.Keys(e.Packages))
	for _, name := range names[:min(len(names), maxPackages)] {
		in.Packages = append(in.Packages, cut(name+" "+e.Packages[name]))
	}
}

func (s *Summary) addOther(t *reprisev1.Telemetry) {
	switch {
	case t == nil:
	case t.Name == pieceName, t.Name == loggedName:
		s.arriving.keepLast(maxSourceBytes)
		hash, content := s.arriving.add(t.Name, t.Value)
		for _, f := range s.script.Files {
			if !f.Input && f.Sha256 == hash && s.sourceBytes+len(content) <= maxSourceBytes {
				f.Text, s.sourceBytes = sourceText(content), s.sourceBytes+len(content)
			}
		}
	case !IsEmitted(t):
	case s.emitted[t.Name] != nil:
		s.emitted[t.Name].Value = cut(s.value(t))
	case len(s.emitted) < maxNames:
		s.emitted[t.Name] = &reprisev1.Variable{Name: cut(t.Name), Value: cut(s.value(t))}
		s.script.Emitted = append(s.script.Emitted, s.emitted[t.Name])
	}
}
