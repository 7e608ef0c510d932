package search

import (
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
)

const (
	// A value of deviceField is the id of the settings, and then the device's name. An empty one stands for those left out.
	deviceField, faultField = "device", "fault"
	parentField, holdField  = "parent", "hold"
	// No query can name these. The values of skippedField are the fields under which a job has more than its columns show.
	readerField, skippedField = " reader", " skipped"
)

var stateWords, reasonWords = wordsOf(reprisev1.JobState_name, "JOB_STATE_"), wordsOf(reprisev1.Reason_name, "REASON_")

var setbackWords = wordsOf(reprisev1.Setback_name, "SETBACK_")

func wordsOf(names map[int32]string, prefix string) []string {
	words := make([]string, slices.Max(slices.Collect(maps.Keys(names)))+1)
	for number, name := range names {
		if number > 0 {
			words[number] = strings.ToLower(strings.TrimPrefix(name, prefix))
		}
	}
	return words
}

func wordFor[N ~int32](words []string, number N) string {
	if number < 0 || int(number) >= len(words) {
		return ""
	}
	return words[number]
}

// sink takes the values of a field. Each is valid only during its call.
type sink struct {
	take   func(field string, v value)
	field  string
	buffer value
	// queue and inner serve outermost.
	queue []namedNode
	inner map[string]string
}

func (s *sink) put(v value) {
	s.buffer = v
	s.take(s.field, v)
}

func (s *sink) names(names ...string) {
	for _, name := range names {
		if name != "" {
			s.put(s.buffer.text(name))
		}
	}
}

func (s *sink) ids(ids ...uint64) {
	for _, id := range ids {
		s.put(s.buffer.number(float64(id), ""))
	}
}

func (s *sink) time(at *timestamppb.Timestamp) {
	if at != nil {
		s.put(s.buffer.number(float64(at.AsTime().UnixMicro()), ""))
	}
}

var plainFields = map[string]func(*reprisev1.Job, *sink){
	"id":        func(j *reprisev1.Job, s *sink) { s.ids(j.Id) },
	"name":      func(j *reprisev1.Job, s *sink) { s.names(j.Spec.GetName()) },
	"owner":     func(j *reprisev1.Job, s *sink) { s.names(j.Owner) },
	"project":   func(j *reprisev1.Job, s *sink) { s.names(j.Spec.GetProject()) },
	"group":     func(j *reprisev1.Job, s *sink) { s.names(j.Spec.GetGroup()) },
	"state":     func(j *reprisev1.Job, s *sink) { s.names(wordFor(stateWords, j.State)) },
	"reason":    func(j *reprisev1.Job, s *sink) { s.names(wordFor(reasonWords, j.Reason)) },
	"setback":   func(j *reprisev1.Job, s *sink) { s.names(wordFor(setbackWords, j.Setback)) },
	"submitted": func(j *reprisev1.Job, s *sink) { s.time(j.SubmittedAt) },
	"ended":     func(j *reprisev1.Job, s *sink) { s.time(j.EndedAt) },
	faultField:  func(j *reprisev1.Job, s *sink) { s.ids(j.Faults...) },
	readerField: func(j *reprisev1.Job, s *sink) { s.names(grid.Readers(j)...) },
	parentField: func(j *reprisev1.Job, s *sink) {
		if j.Parent != 0 {
			s.ids(j.Parent)
		}
	},
	"files_of": func(j *reprisev1.Job, s *sink) {
		if j.FilesOf != 0 {
			s.ids(j.FilesOf)
		}
	},
	holdField: func(j *reprisev1.Job, s *sink) { s.names(strconv.FormatBool(j.Spec.GetHold())) },
	deviceField: func(j *reprisev1.Job, s *sink) {
		for _, use := range j.Devices {
			s.put(append(binary.LittleEndian.AppendUint64(s.buffer[:0], use.SettingsId), use.Device...))
		}
		if j.DevicesOmitted {
			s.put(s.buffer[:0])
		}
	},
}

func rootOf(field string) string {
	root, _, _ := strings.Cut(field, ".")
	return root
}

func inJSON(field string) bool {
	return within(field, "args") || within(field, "result") || within(field, "settings")
}

func isField(field string) bool {
	return plainFields[field] != nil && field != readerField || inJSON(field) || strings.HasPrefix(field, "tags.") || field == "fault.reason" || field == "fault.device"
}

// FieldNames lists those that a query can name.
func FieldNames() string {
	return strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(plainFields)), func(field string) bool { return !isField(field) }), ", ") +
		", fault.reason, fault.device, tags.NAME, args.NAME, result, result.NAME or settings.NAME"
}

// within reports whether a field is another, or lies under it.
func within(field, outer string) bool {
	return strings.HasPrefix(field, outer) && (len(field) == len(outer) || field[len(outer)] == '.')
}

// document returns the JSON under "args" or "result", of a job that is whole.
func document(job *reprisev1.Job, root string) gjson.Result {
	if root == "result" {
		return gjson.Parse(job.Result.GetJson())
	} else if args := ScriptArgs(job); args != "" {
		return gjson.Parse(args)
	}
	return gjson.Parse(job.Spec.GetArgsJson())
}

// members visits those of an object, or a list's under their positions.
func members(node gjson.Result, visit func(key string, member gjson.Result) bool) {
	position, isList := -1, node.IsArray()
	node.ForEach(func(key, member gjson.Result) bool {
		if position++; isList {
			key.Str = strconv.Itoa(position)
		}
		return visit(key.Str, member)
	})
}

// leaf passes on a value, without what it holds. true, false and null are texts.
func (s *sink) leaf(node gjson.Result) {
	switch node.Type {
	case gjson.Number:
		s.put(s.buffer.number(node.Num, node.Raw))
	case gjson.String:
		s.put(s.buffer.text(node.Str))
	case gjson.JSON:
		s.put(append(s.buffer[:0], wholeKind))
	default:
		s.names(node.Raw)
	}
}

// paths has some fields, and as true, all that any of them lies under.
type paths map[string]bool

func (p paths) add(field string) {
	if !p[field] {
		p[field] = false
	}
	for i := range len(field) {
		if field[i] == '.' {
			p[field[:i]] = true
		}
	}
}

// walk visits the values of all those fields in one pass, as a document may have megabytes and a query hundreds of fields.
func (p paths) walk(field string, node gjson.Result, visit func(field string, node gjson.Result)) {
	leadsOn, wanted := p[field]
	if wanted && node.Exists() {
		visit(field, node)
	}
	if leadsOn && node.Type == gjson.JSON {
		members(node, func(key string, member gjson.Result) bool {
			p.walk(field+"."+key, member, visit)
			return true
		})
	}
}

// find visits a field's values in the document under a root.
func find(field, root string, document gjson.Result, visit func(gjson.Result)) {
	p := paths{}
	p.add(field)
	p.walk(root, document, func(found string, node gjson.Result) {
		if found == field {
			visit(node)
		}
	})
}
