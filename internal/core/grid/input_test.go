package grid_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// addLaterFields gives a message, and each within it, every field that it has now and that some rules lack. With
// garbled, they hold what neither text nor a message can. It adds their names to a set.
func addLaterFields(set rules.Set, m protoreflect.Message, garbled bool, added map[protoreflect.Name]bool) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field, value := fields.Get(i), []byte{1}
		kind := protowire.VarintType
		if field.Message() != nil || field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind {
			if kind, value = protowire.BytesType, []byte{0}; garbled {
				value = []byte{1, 0xff}
			}
		}
		encoded := append(protowire.AppendTag(nil, field.Number(), kind), value...)
		switch {
		case len(set.KnownFields(string(m.Descriptor().FullName()), encoded)) == 0:
			m.SetUnknown(append(m.GetUnknown(), encoded...))
			added[field.Name()] = true
		case field.Message() == nil || !m.Has(field):
		case field.IsList():
			for j := range m.Get(field).List().Len() {
				addLaterFields(set, m.Get(field).List().Get(j).Message(), garbled, added)
			}
		default:
			addLaterFields(set, m.Get(field).Message(), garbled, added)
		}
	}
}

func withLaterFields(t *testing.T, lane []epoch, set rules.Set, garbled bool, added map[protoreflect.Name]bool) []epoch {
	lane = slices.Clone(lane)
	for i := range lane {
		lane[i].inputs = slices.Clone(lane[i].inputs)
		for j, in := range lane[i].inputs {
			var m proto.Message = new(journalpb.Requests)
			if in.Kind == model.KindControl {
				m = new(journalpb.Control)
			}
			must(t, proto.Unmarshal(in.Body, m))
			addLaterFields(set, m.ProtoReflect(), garbled, added)
			lane[i].inputs[j].Body = model.Marshal(m)
		}
	}
	return lane
}

// A release journals fields that it does not know, and skips them. So must every later one, under its rules.
func TestEarlierRulesIgnoreEveryFieldThatTheirReleaseLacked(t *testing.T) {
	some := [][]protoreflect.Name{{"continues", "continues_through", "no_freed_time", "until", "awaited", "steer", "room"}, {"seen_epoch", "room"}}
	for i, set := range rules.All()[:model.Semantics-1] {
		play := func(lane []epoch) (all []byte) {
			for _, outcome := range playLane(lane, func(d *driver) { d.semantics, all = set.Version(), append(all, d.Save()...) }) {
				all = append(all, outcome.Records...)
			}
			return all
		}
		lane, added := randomLane(2), map[protoreflect.Name]bool{}
		for _, garbled := range []bool{false, true} {
			if !bytes.Equal(play(withLaterFields(t, lane, set, garbled, added)), play(lane)) {
				t.Errorf("semantics %d, garbled %v: the records or the state differ", set.Version(), garbled)
			}
		}
		if i < len(some) && slices.ContainsFunc(some[i], func(name protoreflect.Name) bool { return !added[name] }) {
			t.Errorf("semantics %d lacks only %v", set.Version(), added)
		}
	}
}

func TestTheEpochOfASwitchReadsTheNewFields(t *testing.T) {
	d := newDriver()
	d.semantics = 1
	d.seal(ms)
	d.semantics = model.Semantics
	d.apply(room(1), submit("ada", "", program, nil))
	if d.seal(ms); d.job(1).EndEpoch == 0 {
		t.Errorf("got %v", d.job(1))
	}
}
