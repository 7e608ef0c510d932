package cell_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const (
	origin  = model.Time(1000 * time.Second)
	session = 1<<62 | 7
)

var (
	programs = new(cell.Programs)
	agent    = model.NodeOf(model.Agent, 1)
)

type block struct {
	model.CellDigest
	records []byte
}

// collector is a shard.Sink that keeps everything.
type collector struct {
	crossings   []model.Input
	outputs     []*meshpb.Output
	blocks      []block
	checkpoints map[model.Epoch][]byte
}

func (c *collector) Crossing(in *model.Input, _ bool) { c.crossings = append(c.crossings, *in) }
func (c *collector) Output(out *meshpb.Output)        { c.outputs = append(c.outputs, out) }

func (c *collector) Block(d model.CellDigest, records []byte) {
	c.blocks = append(c.blocks, block{d, bytes.Clone(records)})
}

func (c *collector) Checkpoint(epoch model.Epoch, state shard.State) {
	if c.checkpoints == nil {
		c.checkpoints = make(map[model.Epoch][]byte)
	}
	c.checkpoints[epoch] = state.Bytes()
}

func (c *collector) sortedBlocks() []block {
	return slices.SortedFunc(slices.Values(c.blocks), func(a, b block) int { return model.CompareDigests(a.CellDigest, b.CellDigest) })
}

// lane plays one data lane for a Set, and keeps the tape of its inputs.
type lane struct {
	collector
	t     testing.TB
	set   *shard.Set
	epoch model.Epoch
	now   model.Time
	tape  []model.Input
	// checkpoint is copied to each marker.
	checkpoint bool
	semantics  uint32
}

func newLane(t testing.TB) *lane {
	l := &lane{t: t, now: origin, semantics: model.Semantics}
	l.set = shard.New(programs, &l.collector)
	return l
}

func (l *lane) push(in model.Input) {
	l.t.Helper()
	l.tape = append(l.tape, in)
	must(l.t, l.set.Push(&in))
}

func (l *lane) mark(after time.Duration) {
	l.epoch++
	l.now += model.Time(after)
	l.push(model.Seal{Epoch: l.epoch, Time: l.now, Lanes: 1, Semantics: l.semantics, Checkpoint: l.checkpoint}.Input(model.KindMarker))
}

func (l *lane) decide(id model.CellID, decisions ...*journalpb.Decision) {
	l.push(model.Input{Kind: model.KindDecision, Cell: id, Epoch: l.epoch, Body: model.Marshal(&journalpb.Decisions{Decisions: decisions})})
}

func (l *lane) client(id model.CellID, item model.Item) {
	l.push(model.Input{Kind: model.KindClient, Cell: id, Source: session, Body: item.Append(nil)})
}

func (l *lane) results(id model.CellID, items ...model.Item) {
	var body []byte
	for _, item := range items {
		body = item.Append(body)
	}
	l.push(model.Input{Kind: model.KindResults, Cell: id, Source: model.SourceOf(agent, 1), Body: body})
}

func (l *lane) run() { runAll(l.set) }

func (l *lane) end() {
	l.set.End()
	l.run()
}

// restore ends the epoch, and goes on from its checkpoint.
func (l *lane) restore() {
	l.end()
	var err error
	l.set, err = shard.Load(l.checkpoints[l.epoch], programs, &l.collector)
	must(l.t, err)
}

func runAll(set *shard.Set) {
	for more := true; more; {
		more = set.Run(1 << 40)
	}
}

func cellOf(job, part int) model.CellID { return model.CellOf(model.JobID(job), part, 1) }

func startOf(t testing.TB, source string, spec *reprisev1.JobSpec, links ...*journalpb.Link) *journalpb.Decision {
	t.Helper()
	return startUnder(t, model.Semantics, source, spec, links...)
}

func startUnder(t testing.TB, semantics uint32, source string, spec *reprisev1.JobSpec, links ...*journalpb.Link) *journalpb.Decision {
	t.Helper()
	set, err := rules.For(semantics)
	must(t, err)
	program, hash, err := cell.CompileUnder(set, "job.star", []byte(source))
	must(t, err)
	return &journalpb.Decision{Kind: &journalpb.Decision_Start{Start: &journalpb.Start{
		Spec: spec, Program: program, ProgramHash: hash, Lanes: 1, Links: links, Semantics: semantics, MostUsed: 3,
	}}}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func decode(t testing.TB, b block) []*reprisev1.Record {
	t.Helper()
	records, err := record.Decode(b.records)
	must(t, err)
	return records
}

func requestsOf(t testing.TB, in model.Input) []*journalpb.Request {
	t.Helper()
	var requests journalpb.Requests
	must(t, proto.Unmarshal(in.Body, &requests))
	return requests.Requests
}

// brief formats a message on one line. Unlike prototext's, its output is stable.
func brief(m proto.Message) string {
	var words []string
	fields := m.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if !m.ProtoReflect().Has(field) || field.Name() == "fingerprint" {
			continue
		}
		value := m.ProtoReflect().Get(field)
		switch {
		case field.IsList():
			var elements []string
			for j := range value.List().Len() {
				elements = append(elements, briefValue(field, value.List().Get(j)))
			}
			words = append(words, fmt.Sprintf("%s=[%s]", field.Name(), strings.Join(elements, " ")))
		case field.Message() != nil:
			words = append(words, fmt.Sprintf("%s{%s}", field.Name(), briefValue(field, value)))
		default:
			words = append(words, fmt.Sprintf("%s=%s", field.Name(), briefValue(field, value)))
		}
	}
	return strings.Join(words, " ")
}

func briefValue(field protoreflect.FieldDescriptor, v protoreflect.Value) string {
	switch name := field.Name(); {
	case field.Message() != nil:
		return brief(v.Message().Interface())
	case field.Enum() != nil:
		prefix, _ := strings.CutSuffix(string(field.Enum().Values().Get(0).Name()), "UNSPECIFIED")
		constant := string(field.Enum().Values().ByNumber(v.Enum()).Name())
		for _, p := range []string{prefix, "MESSAGE_KIND_", "DOMAIN_"} {
			if short, found := strings.CutPrefix(constant, p); found {
				return strings.ToLower(short)
			}
		}
	case name == "start" || name == "end" || name == "at":
		return time.Duration(v.Int() - int64(origin)).String()
	case name == "duration":
		return time.Duration(v.Int()).String()
	case field.Kind() == protoreflect.BytesKind:
		return fmt.Sprintf("%q", v.Bytes())
	case v.Interface() == uint64(session):
		return "session"
	}
	return strings.ReplaceAll(v.String(), "\n", " |")
}
