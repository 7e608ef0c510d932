package cell_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Saves writing the expected output by hand. Off, as it would accept any bug: set it after an intended change, and read the
// difference. Gain not measured, and no journal entry covers it.
var update = flag.Bool("update", false, "rewrite the expected output of the scenarios")

// TestScenarios runs the transcripts in testdata. A transcript holds programs,
// between "program NAME" and "end", and epochs. Each line that starts with ">"
// is one epoch, 10 ms after the last unless it starts with a duration. Its
// commands are separated by ";", and its expected records follow, indented.
//
//	start CELL PROGRAM [Start as prototext]
//	decide CELL Decision as prototext        (start and end are durations)
//	client CELL JSON [tag=N key=N reply]
//	result CELL JSON [in=N command=N tag=N key=N reply noisy timeout error last closed]
//	hold, unhold                              crossings between cells
//
// A line "! semantics N" chooses the rules from there on.
// A CELL is JOB or JOB.PART. Each transcript runs twice, the second time from a
// checkpoint after every epoch.
func TestScenarios(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatalf("no scenarios: %v", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			want, err := os.ReadFile(file)
			must(t, err)
			got := play(t, string(want), false)
			if *update {
				want = []byte(got)
				must(t, os.WriteFile(file, want, 0o644))
			}
			compareLines(t, "straight through", got, string(want))
			compareLines(t, "with checkpoints", play(t, string(want), true), string(want))
		})
	}
}

func compareLines(t *testing.T, how, got, want string) {
	t.Helper()
	gotLines, wantLines := strings.Split(got+"(end)", "\n"), strings.Split(want+"(end)", "\n")
	for i := range min(len(gotLines), len(wantLines)) {
		if gotLines[i] != wantLines[i] {
			t.Fatalf("%s, line %d:\n got %s\nwant %s", how, i+1, gotLines[i], wantLines[i])
		}
	}
}

type scenario struct {
	*lane
	sources map[string]string
	holding bool
	held    []model.Input
	out     strings.Builder
}

const indent = "    "

func play(t *testing.T, text string, restore bool) string {
	s := &scenario{lane: newLane(t), sources: make(map[string]string)}
	s.checkpoint = restore
	program := ""
	for line := range strings.Lines(text) {
		if program != "" || !strings.HasPrefix(line, indent) {
			s.out.WriteString(line)
		}
		switch {
		case program != "" && line == "end\n":
			program = ""
		case program != "":
			s.sources[program] += line
		case strings.HasPrefix(line, "program "):
			program = strings.Fields(line)[1]
		case strings.HasPrefix(line, "!"):
			_, err := fmt.Sscanf(line, "! semantics %d", &s.semantics)
			must(t, err)
		case strings.HasPrefix(line, ">"):
			s.playEpoch(strings.TrimSpace(line[1:]))
			if restore {
				s.restore()
			}
		}
	}
	return s.out.String()
}

func (s *scenario) playEpoch(line string) {
	commands := strings.Split(line, ";")
	after, err := time.ParseDuration(commands[0])
	if err != nil {
		after = 10 * time.Millisecond
	} else {
		commands = commands[1:]
	}
	s.mark(after)
	for _, command := range commands {
		s.command(strings.Fields(command))
	}
	var requests []model.Input
	for {
		s.run()
		for _, in := range s.crossings {
			if in.Cell == model.Grid {
				requests = append(requests, in)
			} else {
				s.held = append(s.held, in)
			}
		}
		s.crossings = nil
		if s.holding || len(s.held) == 0 {
			break
		}
		for _, in := range s.held {
			s.push(in)
		}
		s.held = nil
	}
	s.end()
	s.report(requests)
}

func (s *scenario) report(requests []model.Input) {
	for _, b := range s.sortedBlocks() {
		say := func(text string) { fmt.Fprintf(&s.out, "%s%s %s\n", indent, nameOf(b.Cell), text) }
		for _, r := range decode(s.t, b) {
			switch sent := r.GetSent(); {
			case sent == nil || sent.GetAddress() != 0:
				say(brief(r))
			case sent.GetReservation() != 0:
				say(brief(r) + " " + s.commandText(b.Cell, sent.Tag))
			case sent.GetCell() != 0:
				say(fmt.Sprintf("crossing to %s", nameOf(model.CellID(sent.GetCell()))))
			default:
				for _, in := range requests {
					if in.Source == uint64(b.Cell) && in.Seq == sent.Number {
						for _, request := range requestsOf(s.t, in) {
							say("to grid: " + brief(request))
						}
					}
				}
			}
		}
	}
	s.blocks = nil
}

func (s *scenario) commandText(id model.CellID, tag int64) string {
	for _, out := range s.outputs {
		if out.Cell == uint64(id) && out.Reservation != 0 && out.Tag == tag {
			if out.AfterFailure {
				return out.Payload.GetJson() + " after a failure"
			}
			return out.Payload.GetJson()
		}
	}
	return "(no output)"
}

func nameOf(id model.CellID) string {
	return strings.TrimSuffix(fmt.Sprintf("%d.%d", id.Job(), id.Part()), ".0")
}

func (s *scenario) command(words []string) {
	if len(words) == 1 {
		s.holding = words[0] == "hold"
		return
	}
	jobText, partText, _ := strings.Cut(words[1], ".")
	id := cellOf(int(s.number(jobText)), int(s.number("0"+partText)))
	switch words[0] {
	case "start":
		decision := startUnder(s.t, s.semantics, s.sources[words[2]], nil)
		extra := new(journalpb.Start)
		must(s.t, prototext.Unmarshal([]byte(strings.Join(words[3:], " ")), extra))
		start := decision.GetStart()
		start.Spec, start.Links, start.Heir = extra.Spec, extra.Links, extra.Heir
		s.decide(id, decision)
	case "decide":
		s.decide(id, s.decision(words[2:]))
	case "client":
		s.client(id, s.item(words[2], words[3:]))
	case "result":
		s.results(id, s.item(words[2], words[3:]))
	default:
		s.t.Fatalf("unknown command %q", words[0])
	}
}

func (s *scenario) decision(words []string) *journalpb.Decision {
	for i, word := range words {
		if name, value, _ := strings.Cut(word, ":"); name == "start" || name == "end" {
			since, err := time.ParseDuration(value)
			must(s.t, err)
			words[i] = fmt.Sprintf("%s:%d", name, origin+model.Time(since))
		}
	}
	decision := new(journalpb.Decision)
	must(s.t, prototext.Unmarshal([]byte(strings.Join(words, " ")), decision))
	if granted := decision.GetGranted(); granted != nil {
		granted.Agent = uint32(agent)
	}
	if shared := decision.GetShared(); shared != nil && shared.Agent == 0 {
		shared.Agent = uint32(agent)
	}
	return decision
}

var flagNames = map[string]model.Flags{
	"reply": model.FlagWantReply, "noisy": model.FlagNoisy, "timeout": model.FlagTimeout,
	"error": model.FlagError, "last": model.FlagLast, "closed": model.FlagClosed,
}

func (s *scenario) item(json string, options []string) model.Item {
	item := model.Item{Flags: model.FlagJSON, Payload: []byte(json)}
	for _, option := range options {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "in":
			item.Reservation = s.number(value)
		case "command":
			item.Command = s.number(value)
		case "key":
			item.Key = s.number(value)
		case "tag":
			item.Tag = int64(s.number(value))
		default:
			if flagNames[name] == 0 {
				s.t.Fatalf("unknown option %q", option)
			}
			item.Flags |= flagNames[name]
		}
	}
	return item
}

func (s *scenario) number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	must(s.t, err)
	return n
}
