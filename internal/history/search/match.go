package search

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Source has what an abridged job only refers to.
type Source interface {
	Whole(*reprisev1.Job) *reprisev1.Job
	Settings(id uint64) string
	// Fault returns nil for one that it lacks.
	Fault(id uint64) *reprisev1.Fault
	// FaultsOf returns all whose scope names a job.
	FaultsOf(job uint64) []uint64
	// Covers returns the changes to the members of an array or a schedule, which their columns may lack.
	Covers(parent uint64) []*journalpb.Cover
}

// Search is a query at work on one source. It is not safe for concurrent use.
type Search struct {
	// ofWords has the conditions that compare an argument with a text.
	ofWords      map[string][]*condition
	src          Source
	alternatives [][]test
	named        paths
	// sharesMembers is that of ReadBy, for a value of the parent.
	sharesMembers func(value) bool
}

// test is passed by a job if it holds for one of the job's values of a field.
type test struct {
	field string
	holds func(value) bool
}

// In begins a search. An alternative's conditions on devices and settings must hold for one and the same use, and those on faults for one fault,
// unless it names several.
func (q Query) In(src Source) *Search {
	s := &Search{src: src, named: paths{}, ofWords: map[string][]*condition{}}
	for _, conditions := range q {
		var tests []test
		var ofDevice, ofFault []*condition
		for _, c := range conditions {
			switch rootOf(c.field) {
			case deviceField, "settings":
				ofDevice = append(ofDevice, c)
			case faultField:
				ofFault = append(ofFault, c)
			default:
				s.named.add(c.field)
				tests = append(tests, test{c.field, c.holds})
				if rootOf(c.field) == "args" && c.number == nil {
					s.ofWords[c.field] = append(s.ofWords[c.field], c)
				}
			}
		}
		for _, group := range groupsOf(ofDevice) {
			tests = append(tests, test{deviceField, remembered(func(v value) bool { return s.useMeets(v, group) })})
		}
		for _, group := range groupsOf(ofFault) {
			tests = append(tests, test{faultField, remembered(func(v value) bool { return s.faultMeets(v, group) })})
		}
		s.alternatives = append(s.alternatives, tests)
	}
	return s
}

// names reports whether a condition names one device, or one fault.
func (c *condition) names() bool {
	return c.operator == equal && (c.field == deviceField || c.field == faultField)
}

// groupsOf returns the sets of conditions for each of which a job needs a use, or a fault: one for each that is named.
// Any other condition goes with the name before it, or else with the first.
func groupsOf(conditions []*condition) (groups [][]*condition) {
	at, places := 0, map[string]int{}
	for _, c := range conditions {
		if c.names() {
			if _, known := places[string(c.text)]; !known {
				places[string(c.text)] = len(places)
			}
			at = places[string(c.text)]
		}
		if at == len(groups) {
			groups = append(groups, nil)
		}
		groups[at] = append(groups[at], c)
	}
	return groups
}

// ReadBy narrows the search to the jobs that any of these names owns, or that are shared with one. The columns lack the readers of
// members, so sharesMembers says whether any member of a job may be shared with one.
func (s *Search) ReadBy(names []string, sharesMembers func(parent uint64) bool) {
	s.sharesMembers = remembered(func(parent value) bool { return sharesMembers(uint64(parent.float())) })
	reader := test{readerField, func(v value) bool {
		return slices.ContainsFunc(names, func(name string) bool { return name == string(v[1:]) })
	}}
	for i, tests := range s.alternatives {
		s.alternatives[i] = append([]test{reader}, tests...)
	}
}

func remembered(holds func(value) bool) func(value) bool {
	verdicts := map[string]bool{}
	return func(v value) bool {
		verdict, known := verdicts[string(v)]
		if !known {
			verdict = holds(v)
			verdicts[string(v)] = verdict
		}
		return verdict
	}
}

// passedBy reports whether any of the values that fill gives passes.
func (t test) passedBy(fill func(*sink)) (passed bool) {
	fill(&sink{field: t.field, take: func(_ string, v value) { passed = passed || t.holds(v) }})
	return passed
}

func allHold(conditions []*condition, fill func(*sink)) bool {
	return !slices.ContainsFunc(conditions, func(c *condition) bool { return !test{c.field, c.holds}.passedBy(fill) })
}

// useMeets holds for the uses that a job's list leaves out, since whoever looks for spoilt results must miss none.
func (s *Search) useMeets(use value, conditions []*condition) bool {
	return len(use) == 0 || allHold(conditions, func(to *sink) {
		if to.field == deviceField {
			to.names(string(use[8:]))
		} else {
			find(to.field, "settings", gjson.Parse(s.src.Settings(binary.LittleEndian.Uint64(use))), to.leaf)
		}
	})
}

// faultMeets likewise holds for the faults that a job may have inherited unnamed.
func (s *Search) faultMeets(id value, conditions []*condition) bool {
	return len(id) == 0 || allHold(conditions, func(to *sink) {
		switch to.field {
		case faultField:
			to.take(to.field, id)
		case "fault.reason":
			to.names(wordFor(reasonWords, s.src.Fault(uint64(id.float())).GetReason()))
		default:
			to.names(s.src.Fault(uint64(id.float())).GetDevices()...)
		}
	})
}

// wordsOf returns the words of a script's command line that the query names.
func (s *Search) wordsOf(job *reprisev1.Job) map[string]string {
	words := map[string]string{}
	s.named.walk("args", gjson.Parse(scriptWords(job)), func(field string, node gjson.Result) {
		if node.Type == gjson.String {
			words[field] = node.Str
		}
	})
	return words
}

// Matches reports whether the query finds a job, which may be abridged.
func (s *Search) Matches(job *reprisev1.Job) bool {
	values := map[string][]gjson.Result{}
	var words map[string]string
	fill := func(to *sink) {
		if name, isTag := strings.CutPrefix(to.field, "tags."); isTag {
			if text, has := job.Spec.GetTags()[name]; has {
				to.put(to.buffer.text(text))
			}
		} else if root := rootOf(to.field); inJSON(root) {
			if Lacks(job, root) {
				job = s.src.Whole(job)
			}
			if values[root] == nil {
				s.named.walk(root, document(job, root), func(field string, node gjson.Result) { values[field] = append(values[field], node) })
			}
			for _, node := range values[to.field] {
				if words == nil && node.Type == gjson.Number && s.ofWords[to.field] != nil {
					words = s.wordsOf(job)
				}
				if word, is := words[to.field]; is && node.Type == gjson.Number {
					to.put(to.buffer.word(word))
				} else {
					to.leaf(node)
				}
			}
		} else if to.field == faultField && grid.OmitsFaults(job) {
			to.put(nil)
		} else {
			if plainFields[to.field](job, to); to.field == faultField && len(job.Faults) >= grid.ListedFaults {
				to.ids(s.src.FaultsOf(job.Id)...)
			}
		}
	}
	return slices.ContainsFunc(s.alternatives, func(tests []test) bool {
		return !slices.ContainsFunc(tests, func(t test) bool { return !t.passedBy(fill) })
	})
}
