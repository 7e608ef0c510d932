package vm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

func codeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

func TestHostFunctionsGetBoundArguments(t *testing.T) {
	var calls []string
	host := NewHost(
		HostFunc{Name: "len", Params: "a, b?, *, **", Fn: func(c *Call) (Value, error) {
			names, values := c.Keywords()
			calls = append(calls, fmt.Sprint(c.Arg(0), c.Arg(1), c.Rest(), names, values))
			return Value{}, nil
		}},
		HostFunc{Name: "refuse", Fn: func(*Call) (Value, error) { return None, Errorf("quota", "no time left") }},
	)
	source := "len(1)\nlen(b = 2, a = 1)\nlen(1, 2, 3, z = len(*[0], **{'b': 4}))\nrefuse()"
	program := must(Compile(rules.Latest(), "job.star", []byte(source), host.Names()))
	m := must(NewMachine(program, Config{Host: host}))
	result := m.Run(m.StartTopLevel(0), testBudget)
	if want := []string{"1 <absent> [] [] []", "1 2 [] [] []", "0 4 [] [] []", "1 2 [3] [z] [None]"}; !reflect.DeepEqual(calls, want) {
		t.Errorf("got %q", calls)
	}
	if want := "Traceback (most recent call last):\n  job.star:4:7: in <toplevel>\nError (quota): no time left"; result.Err.Traceback() != want {
		t.Errorf("got %s", result.Err.Traceback())
	}
	if _, err := NewMachine(program, Config{}); err == nil {
		t.Error("a machine was made without its host functions")
	}
}

func TestCallsDoNotAllocate(t *testing.T) {
	r := newRunner(t, mustCompile(t, "def f(a, b = 1): return wait(x = a)\ndef main():\n  while True: f(1.5, b = len('a'))"), 0)
	r.run(10_000)
	if n := testing.AllocsPerRun(100, func() { r.step(testBudget) }); n != 0 {
		t.Errorf("%g allocations", n)
	}
}

func TestStackShowsVariables(t *testing.T) {
	r := runSource(t, `
def outer(n):
    shared = "x" * 1000
    def inner(item):
        wait(shared)
    sorted([[n]], key = inner)`)
	thread := must(r.m.StartWithKeywords(0, r.m.Global("outer"), nil, must(r.m.Dict(String("n"), Int(7)))))
	r.m.Run(thread, testBudget)
	stack, shown := thread.Stack(), `"`+strings.Repeat("x", briefBytes-1)+"..."
	want := []Frame{
		{"outer", Position{"test.star", 6, 11}, []Variable{{"n", "7"}, {"shared", shown}, {"inner", "<function inner>"}}},
		{"inner", Position{"test.star", 5, 13}, []Variable{{"item", "[7]"}, {"shared", shown}}},
	}
	if len(stack) != 3 || stack[1].Function != "sorted" || !reflect.DeepEqual([]Frame{stack[0], stack[2]}, want) {
		t.Errorf("got %v", stack)
	}
}

func TestRestartKeepsTheRandomStream(t *testing.T) {
	r := runSource(t, "def draw(n):\n  [note(random.word()) for _ in range(n)]\n  wait()")
	draw := r.m.Global("draw")
	r.m.Run(must(r.m.Start(9, draw, Int(2))), testBudget)
	thread := must(r.m.Start(9, draw, Int(1)))
	r.m.Run(thread, testBudget)
	if err := r.m.Restart(thread, draw, Int(1)); err != nil {
		t.Fatal(err)
	}
	r.m.Run(thread, testBudget)
	if !reflect.DeepEqual(r.notes[:2], r.notes[2:]) || r.notes[0] == r.notes[1] {
		t.Errorf("got %v", r.notes)
	}
	if codeOf(r.m.Restart(thread, draw)) != CodeArgument || codeOf(r.m.Restart(thread, None)) != CodeType || thread.Status() != Done {
		t.Error("a bad restart was accepted")
	}
}

func TestWhatTheHostKeepsCountsAgainstTheLimit(t *testing.T) {
	for _, keep := range []bool{true, false} {
		var mailbox []Value
		m := must(NewMachine(mustCompile(t, ""), Config{MemoryLimit: 100_000, Roots: func(c *Census) {
			for _, v := range mailbox {
				c.Value(v)
			}
		}}))
		var err error
		for i := 0; i < 1000 && err == nil; i++ {
			var v Value
			if v, err = m.DecodeValue(append(binary.AppendUvarint([]byte{byte(KindBytes)}, 1000), make([]byte, 1000)...)); keep {
				mailbox = append(mailbox, v)
			}
		}
		if (codeOf(err) == CodeMemory) != keep || len(mailbox) > 150 {
			t.Errorf("keep %v: %d values, %v", keep, len(mailbox), err)
		}
	}
}

func TestValuesMadeByTheHost(t *testing.T) {
	r := runSource(t, "x = 1")
	m, fields := r.m, strings.Fields("r q p o n m l k j i h g f e d c b a")
	values := make([]Value, len(fields))
	values[0] = Int(5)
	v := m.Tuple(m.String("s"), m.Bytes([]byte("b")), m.Ints([]int64{-1}), m.Floats([]float64{0.5}), m.Words([]uint64{16}), Value{})
	if got := v.String(); got != `("s", b"b", ints([-1]), floats([0.5]), words([0x10]), None)` {
		t.Errorf("got %s", got)
	}
	elems, _ := v.AsSlice()
	wide := m.Struct(NewShape(fields...), values...)
	data, _ := elems[1].AsBytes()
	bits, _ := elems[4].AsArray()
	five, _ := wide.Field("r").AsInt()
	if _, isInt := elems[0].AsInt(); isInt || data != "b" || bits[0] != 16 || five != 5 || wide.Field("a") != None || !wide.Field("z").IsAbsent() {
		t.Error("an accessor is wrong")
	}
	fuel, memory := m.Fuel(), m.Memory()
	if m.Charge(7) != nil || m.Alloc(9) != nil || codeOf(m.Charge(MaxOpFuel+1)) != CodeCost ||
		codeOf(m.Alloc(DefaultMemoryLimit+1)) != CodeMemory || m.Fuel() != fuel+7 || m.Memory() != memory+9 {
		t.Error("the accounts are wrong")
	}
	if !m.frozen || !m.Program().Defines("x") || m.Program().Defines("main") {
		t.Error("the globals are wrong")
	}
}

const everyKind = `x = [None, True, -5, 1.5, "é" * 40, b"\xff", range(3), range(1, 9, 2), (1, ()), {"b": [], 1: 2},
	set([3]), struct(b = 1, a = {}), ints([-1]), floats([math.nan]), words(2)]`

func TestCanonicalEncoding(t *testing.T) {
	r, other := runSource(t, everyKind), runSource(t, "")
	x := r.m.Global("x")
	encoded := must(r.m.AppendValue(nil, x))
	decoded := must(other.m.DecodeValue(encoded))
	if must(other.m.Str(decoded)) != must(r.m.Str(x)) || !bytes.Equal(must(other.m.AppendValue(nil, decoded)), encoded) {
		t.Errorf("decoded as %s", decoded)
	}
	message := must(other.m.Pack(decoded))
	if message.Fingerprint != xxhash.Sum64(encoded) || message.Size != len(encoded) || message.Value == decoded ||
		must(r.m.Fingerprint(x)) != message.Fingerprint {
		t.Errorf("packed as %+v", message)
	}
	for n := range encoded {
		if _, err := other.m.DecodeValue(encoded[:n]); codeOf(err) != CodeValue {
			t.Errorf("%d bytes: %v", n, err)
		}
	}
	small := scratchMachine()
	small.limit, small.threshold = 1<<20, 0
	if _, err := small.AppendJSON(nil, rangeValue(span{0, 1, 1 << 40}), Strict); codeOf(err) != CodeMemory {
		t.Errorf("a huge range gave %v", err)
	}
	const text = `{"z":[1,2.0,"é\n"],"a":null}`
	if got := must(r.m.AppendJSON(nil, must(r.m.FromJSON([]byte("\uFEFF"+text), Strict)), Strict)); string(got) != text {
		t.Errorf("got %s", got)
	}
}

// With -race, this shows that machines write nothing that they share.
func TestMachinesShareAProgram(t *testing.T) {
	program := mustCompile(t, `
TEXT = "`+strings.Repeat("long", 50)+`"
def main():
    for i in range(100):
        note(len(pack(sorted([(TEXT, i), (TEXT, 0)], key = lambda x: wait(copy(x))))))`)
	var group sync.WaitGroup
	var outcomes [4]string
	for i := range outcomes {
		group.Go(func() {
			r := newRunner(t, program, 3000)
			for r.step(500) {
				r.save()
			}
			outcomes[i] = outcome(r)
		})
	}
	group.Wait()
	for _, got := range outcomes {
		if got != outcomes[0] || !strings.HasPrefix(got, "done") {
			t.Error(got)
		}
	}
}
