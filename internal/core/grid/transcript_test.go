package grid_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Saves writing the expected output by hand. Off, as it would accept any bug: set it after an intended change, and read the
// difference. Gain not measured, and no journal entry covers it.
var update = flag.Bool("update", false, "rewrite the expected output of the transcripts")

// TestTranscripts runs the files in testdata. A line that starts with ">" is one
// epoch, 10 ms after the last unless it starts with a duration, or "leap" and one, and a line that
// starts with "?" is a Query. What they give follows, indented. The inputs of
// an epoch are separated by ";", and messages are prototext with durations for times:
//
//	submit OWNER Submit      the program is filled in, unless "bare" follows the owner
//	journal Control          from a journal node
//	worker N Control         from worker N
//	agent N[.I] Control      from incarnation I of agent N; or "provides NAME COUNT"
//	cell JOB[.PART] Request  one crossing; more requests follow after "+"
//
// A line "! semantics N" chooses the rules from there on. Each file runs twice, the second time from a checkpoint after every epoch.
func TestTranscripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatalf("no transcripts: %v", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			want, err := os.ReadFile(file)
			must(t, err)
			if *update {
				want = []byte(play(t, string(want), false))
				must(t, os.WriteFile(file, want, 0o644))
			}
			for _, reloading := range []bool{false, true} {
				got, wanted := strings.Split(play(t, string(want), reloading)+"(end)", "\n"), strings.Split(string(want)+"(end)", "\n")
				for i := range min(len(got), len(wanted)) {
					if got[i] != wanted[i] {
						t.Fatalf("line %d, reloading %t:\n got %s\nwant %s", i+1, reloading, got[i], wanted[i])
					}
				}
			}
		})
	}
}

func play(t *testing.T, script string, reloading bool) string {
	d := newDriver()
	var out strings.Builder
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, "    ") {
			continue
		}
		out.WriteString(line)
		var results []string
		switch text := strings.TrimSpace(line[1:]); line[0] {
		case '!':
			_, err := fmt.Sscanf(text, "semantics %d", &d.semantics)
			must(t, err)
		case '?':
			answer := d.Query(parse(t, text, new(journalpb.Query)))
			answer.Epoch, answer.LastJob = 0, 0
			results = fields(answer.ProtoReflect())
		case '>':
			results = describeOutcome(t, playEpoch(t, d, text))
			if reloading {
				d.reload(t)
				d.overlap = t
			}
		}
		for _, result := range results {
			fmt.Fprintf(&out, "    %s\n", result)
		}
	}
	return out.String()
}

func playEpoch(t *testing.T, d *driver, text string) *grid.Outcome {
	after := 10 * time.Millisecond
	text, d.leaps = strings.CutPrefix(text, "leap ")
	first, rest, _ := strings.Cut(text, " ")
	if duration, err := time.ParseDuration(first); err == nil {
		after, text = duration, rest
	}
	for command := range strings.SplitSeq(text, ";") {
		if command = strings.TrimSpace(command); command != "" {
			d.apply(parseInput(t, command))
		}
	}
	return d.seal(model.Time(after))
}

func parseInput(t *testing.T, command string) model.Input {
	verb, text, _ := strings.Cut(command, " ")
	if verb == "journal" {
		return control(journalSource, parse(t, text, new(journalpb.Control)))
	}
	who, text, _ := strings.Cut(text, " ")
	var major, minor int
	_, _ = fmt.Sscanf(who, "%d.%d", &major, &minor) // the second number may be left out
	switch verb {
	case "submit":
		text, bare := strings.CutPrefix(text, "bare")
		s := parse(t, text, new(journalpb.Submit))
		s.Owner, s.ProgramHash = who, starts.ProgramHash(program)
		if !bare && s.Program == nil {
			s.Program = program
		}
		return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Submit{Submit: s}})
	case "agent":
		var provider string
		var count int
		if _, err := fmt.Sscanf(text, "provides %s %d", &provider, &count); err == nil {
			return agentStart(agentSource(major, uint32(minor)), provider, count)
		}
		return control(agentSource(major, uint32(minor)), parse(t, text, new(journalpb.Control)))
	case "worker":
		return control(model.SourceOf(model.NodeOf(model.Worker, major), 0), parse(t, text, new(journalpb.Control)))
	case "cell":
		var list []*journalpb.Request
		for request := range strings.SplitSeq(text, "+") {
			list = append(list, parse(t, request, new(journalpb.Request)))
		}
		return requests(model.CellOf(model.JobID(major), minor, lanes), list...)
	}
	t.Fatalf("unknown command %q", command)
	return model.Input{}
}

var durations = regexp.MustCompile(`\b\d+(ms|s|m|h)\b`)

func parse[M proto.Message](t *testing.T, text string, m M) M {
	text = durations.ReplaceAllStringFunc(text, func(written string) string {
		duration, err := time.ParseDuration(written)
		must(t, err)
		return strconv.FormatInt(int64(duration), 10)
	})
	if err := prototext.Unmarshal([]byte(text), m); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return m
}

func cellName(id uint64) string {
	return strings.TrimSuffix(fmt.Sprintf("%d.%d", model.CellID(id).Job(), model.CellID(id).Part()), ".0")
}

// describeOutcome lists the records, the decisions and the agents' changes. It
// checks, and leaves out, the record that stands for each cell's decisions.
func describeOutcome(t *testing.T, outcome *grid.Outcome) (lines []string) {
	records, err := record.Decode(outcome.Records)
	must(t, err)
	records, sent := records[:len(records)-len(outcome.Decisions)], records[len(records)-len(outcome.Decisions):]
	for _, r := range records {
		lines = append(lines, "log "+fields(r.ProtoReflect())[0])
	}
	for i, in := range outcome.Decisions {
		covered := in.Body
		if starts.Of(&in) != nil {
			covered = starts.Complete(&in, nil)
		}
		if s := sent[i].GetSent(); s.GetCell() != uint64(in.Cell) || s.Fingerprint != model.Checksum(covered) {
			t.Fatalf("the decisions for %v are not covered by %v", in.Cell, sent[i])
		}
		for _, decision := range decisionsOf(t, in) {
			lines = append(lines, fmt.Sprintf("to %s %s", cellName(uint64(in.Cell)), fields(decision.ProtoReflect())[0]))
		}
	}
	for _, s := range outcome.Schedules {
		lines = append(lines, strings.Join(append([]string{"to", model.NodeID(s.Agent).String()}, fields(s.ProtoReflect())...), " "))
	}
	return lines
}

// hidden are the fields that would only add noise.
var hidden = []string{
	"Start.program", "Start.keep_program", "Start.program_from", "Start.program_hash", "Start.spec", "Start.lanes", "Start.semantics", "Start.owner", "Start.most_used",
	"Granted.agent", "Granted.domain", "Schedule.agent", "Schedule.incarnation", "Schedule.leased", "Window.epoch", "Window.start", "Window.end",
	"Fault.at", "Fault.epoch", "Rejection.sender", "Job.program_hash", "Job.lanes", "Job.submitted_at", "Job.ended_at", "Token.hash",
}

// fields writes each value of a message compactly, and unlike prototext, the same way in every build.
func fields(m protoreflect.Message) (parts []string) {
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		if !m.Has(field) || slices.Contains(hidden, fmt.Sprintf("%s.%s", m.Descriptor().Name(), field.Name())) {
			continue
		}
		if !field.IsList() {
			parts = append(parts, string(field.Name())+describeValue(field, m.Get(field)))
			continue
		}
		for i, list := 0, m.Get(field).List(); i < list.Len(); i++ {
			parts = append(parts, string(field.Name())+describeValue(field, list.Get(i)))
		}
	}
	return parts
}

var enumPrefix = regexp.MustCompile(`^(REASON|KIND|ACTION|DOMAIN|JOB_STATE|MESSAGE_KIND|ON_FAULT)_`)

func describeValue(field protoreflect.FieldDescriptor, v protoreflect.Value) string {
	switch kind := field.Kind(); {
	case kind == protoreflect.MessageKind:
		if at, isTime := v.Message().Interface().(*timestamppb.Timestamp); isTime {
			return "=" + time.Duration(at.AsTime().UnixNano()).String()
		}
		return "{" + strings.Join(fields(v.Message()), " ") + "}"
	case kind == protoreflect.EnumKind:
		return "=" + strings.ToLower(enumPrefix.ReplaceAllString(string(field.Enum().Values().ByNumber(v.Enum()).Name()), ""))
	case kind == protoreflect.Int64Kind:
		return "=" + time.Duration(v.Int()).String()
	case field.Name() == "cell":
		return "=" + cellName(v.Uint())
	case field.Name() == "agent" || field.FullName() == "reprise.journal.v1.Slow.worker":
		return "=" + model.NodeID(v.Uint()).String()
	case strings.Contains(v.String(), " "):
		return "=" + strconv.Quote(v.String())
	}
	return "=" + v.String()
}
