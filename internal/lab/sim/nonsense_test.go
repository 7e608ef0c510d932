package sim

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var (
	firstNonsense = flag.Uint64("first-nonsense", 0, "the first seed in which nodes are told nonsense")
	nonsenseSeeds = flag.Uint64("nonsense", 4, "how many seeds have that")
)

// A spoiler gives one field of a message a value that no sound node sends.
type spoiler struct {
	name  string
	spoil func()
}

func extremes(field protoreflect.FieldDescriptor, now protoreflect.Value) (values []any) {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return []any{!now.Bool()}
	case protoreflect.EnumKind:
		return []any{protoreflect.EnumNumber(-1), protoreflect.EnumNumber(99)}
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return []any{int32(0), int32(-1), int32(math.MaxInt32)}
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind:
		return []any{int64(0), int64(-1 << 40), int64(math.MinInt64), int64(math.MaxInt64)}
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return []any{uint32(0), uint32(99), uint32(math.MaxUint32)}
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return []any{uint64(0), uint64(1 << 40), uint64(1 << 63), uint64(math.MaxUint64)}
	case protoreflect.DoubleKind:
		return []any{-1e9, math.NaN(), math.Inf(1)}
	case protoreflect.FloatKind:
		return []any{float32(-1e9), float32(math.NaN())}
	case protoreflect.BytesKind:
		return []any{[]byte{}, now.Bytes()[:len(now.Bytes())/2], []byte(strings.Repeat("\xff", 40))}
	case protoreflect.StringKind:
		return []any{""}
	default:
		return nil
	}
}

func spoilers(path string, m protoreflect.Message) (all []spoiler) {
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		name, value, set := path+"."+string(field.Name()), m.Get(field), func(v protoreflect.Value) { m.Set(field, v) }
		if m.Has(field) && (field.IsList() || field.Message() != nil) {
			all = append(all, spoiler{name + " missing", func() { m.Clear(field) }})
		} else if field.IsList() || field.Message() != nil {
			continue
		}
		if field.IsMap() {
			continue
		} else if field.IsList() {
			list := m.Mutable(field).List()
			all = append(all, spoiler{name + " longer", func() { list.Append(list.NewElement()) }})
			value, set = list.Get(0), func(v protoreflect.Value) { list.Set(0, v) }
		}
		if field.Message() != nil {
			all = append(all, spoilers(name, value.Message())...)
		}
		for n, extreme := range extremes(field, value) {
			all = append(all, spoiler{fmt.Sprintf("%s, extreme %d", name, n), func() { set(protoreflect.ValueOf(extreme)) }})
		}
	}
	return all
}

// ofConsensus reports whether a field is Raft's own, or a replica's term. A lane rests on those, so nothing could make a wrong one harmless.
func ofConsensus(name string) bool {
	return strings.Contains(name, "ReplicaMessage.raft") || strings.Contains(name, "Onward.append") ||
		strings.Contains(name, "ReplicaMessage.") && strings.Contains(name, "term,")
}

// tellNonsense spoils a dozen messages of a run, each in a way that has not been tried. In odd seeds the sound message follows.
func tellNonsense(t *testing.T, seed uint64, tried map[string]bool) {
	w, r := newWorld(seed, nil), rand.New(rand.NewPCG(seed, 0))
	observe, seen, begin := w.net.Observe, map[string]int{}, time.Duration(r.Int64N(int64(faultsFor)))
	var told []string
	w.net.Observe = func(from, to actor.Addr, msg any) {
		observe(from, to, msg)
		sound, ok := msg.(proto.Message)
		if !ok || from.Node == to.Node || to.Node == clientNode || w.net.Now() < begin || len(told) >= 12 {
			return
		}
		// Rare kinds get as many turns as common ones.
		kind := fmt.Sprintf("%v to %v: %s", from.Node.Role(), to.Node.Role(), sound.ProtoReflect().Descriptor().Name())
		if seen[kind]++; r.IntN(4*seen[kind]) > 2 {
			return
		}
		spoiled := sound
		if seed%2 == 1 {
			spoiled = proto.Clone(sound)
		}
		untried := slices.DeleteFunc(spoilers(kind, spoiled.ProtoReflect()), func(s spoiler) bool { return tried[s.name] || ofConsensus(s.name) })
		if len(untried) == 0 {
			return
		}
		s := pick(r, untried...)
		tried[s.name], told = true, append(told, s.name)
		if s.spoil(); spoiled != sound {
			w.net.Node(to.Node).Actor(to.Port).Receive(from, spoiled)
		}
	}
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("seed %d, after %q: %v\n%s", seed, told, cause, debug.Stack())
		}
	}()
	w.start()
	w.scheduleFaults()
	w.net.Run(faultsFor + time.Second)
}

func TestNoNodePanicsAtAPeersWord(t *testing.T) {
	t.Parallel()
	tried := map[string]bool{}
	for seed := range *nonsenseSeeds {
		tellNonsense(t, *firstNonsense+seed, tried)
	}
	if len(tried) < int(*nonsenseSeeds) {
		t.Errorf("only %d messages were spoiled", len(tried))
	}
}
