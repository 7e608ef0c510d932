package vm

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

const fuzzLimit, fuzzBudget = 1 << 18, 300_000

// exercise runs whatever state r is in, and demands that the VM has no bug.
func exercise(t *testing.T, r *runner) {
	for i := 0; i < 30 && r.thread != nil && r.thread.Status() < Done; i++ {
		r.thread.Stack()
		r.step(fuzzBudget / 30)
		r.save()
	}
	if r.err != nil && r.err.Code == CodeInternal {
		t.Fatal(r.err.Traceback())
	}
}

func seedSources(t testing.TB) []string {
	sources := []string{everyKind, generateProgram(1), generateProgram(2)}
	for _, source := range append(languagePrograms(t), laterPrograms(t)...) {
		sources = append(sources, strings.ReplaceAll(source, "\n\n", "\n"))
	}
	return sources
}

func FuzzCompile(f *testing.F) {
	for _, source := range seedSources(f) {
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		if program, err := Compile(rules.Latest(), "fuzz.star", []byte(source), testHost.Names()); err == nil {
			r := newRunner(t, must(DecodeProgram(program.Encode())), fuzzLimit)
			exercise(t, r)
			r.reload()
		}
	})
}

func tryBytecode(t *testing.T, data []byte) (accepted bool) {
	program, err := DecodeProgram(data)
	if err != nil {
		return false
	}
	if _, err := NewMachine(program, Config{Host: testHost}); err == nil {
		exercise(t, newRunner(t, program, fuzzLimit))
	}
	return true
}

func FuzzDecodeProgram(f *testing.F) {
	for _, source := range seedSources(f) {
		f.Add(mustCompile(f, source).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) { tryBytecode(t, data) })
}

const statefulSource = everyKind + `
def main():
    d, push, data = {i: [i] for i in range(12)}, [].append, [list(x) + [1j, matrix([[1, 2j]])], math, len, wait]
    def key(k):
        push(wait(d[k]))
        return -k
    for k in d:
        note((sorted(d, key = key), pack(data[0]), copy(key), data))`

// savedStates returns snapshots from all through one run.
func savedStates(t testing.TB) (program *Program, states [][]byte) {
	r := newRunner(t, mustCompile(t, statefulSource), fuzzLimit)
	for r.step(700) && len(states) < 40 {
		states = append(states, r.save())
	}
	return r.m.Program(), states
}

func tryState(t *testing.T, program *Program, data []byte) (accepted bool) {
	r := &runner{t: t, limit: fuzzLimit}
	if r.restore(program, data) != nil {
		return false
	}
	exercise(t, r)
	return true
}

func FuzzDecodeState(f *testing.F) {
	program, states := savedStates(f)
	for _, state := range states {
		f.Add(state)
	}
	f.Fuzz(func(t *testing.T, data []byte) { tryState(t, program, data) })
}

func FuzzDecodeValue(f *testing.F) {
	r := runSource(f, everyKind)
	f.Add(must(r.m.AppendValue(nil, r.m.Global("x"))))
	f.Add([]byte(`{"a": [1, -2.5e3, "\u00e9", null], "b": {}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := scratchMachine()
		for _, decode := range []func([]byte) (Value, error){m.DecodeValue, func(text []byte) (Value, error) { return m.FromJSON(text, Whole) }} {
			v, err := decode(data)
			if err != nil {
				if codeOf(err) == CodeInternal {
					t.Fatal(err)
				}
				continue
			}
			encoded := must(m.AppendValue(nil, v))
			if !bytes.Equal(must(m.AppendValue(nil, must(m.DecodeValue(encoded)))), encoded) {
				t.Fatalf("%s changes on a second trip", v)
			}
		}
	})
}

// Changing one byte keeps most of the structure, so it reaches the interpreter
// far more often than a fuzzer's edits do.
func TestDamagedBytesAreSafe(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	damage := func(data []byte) []byte {
		data = slices.Clone(data)
		data[random.IntN(len(data))] ^= byte(1 + random.IntN(1<<(1+random.IntN(7))))
		return data
	}
	program, states := savedStates(t)
	bytecode := program.Encode()
	programs, machines := 0, 0
	for i := range 4000 {
		programs += count(tryBytecode(t, damage(bytecode)))
		machines += count(tryState(t, program, damage(states[i%len(states)])))
	}
	if programs < 500 || machines < 500 {
		t.Errorf("only %d programs and %d machines were run", programs, machines)
	}
}

// Every function and method of the library meets every awkward argument.
func TestTheLibraryHasNoBadArgument(t *testing.T) {
	r := runSource(t, everyKind+`
x += [1 - 2j, matrix([[1, 2], [3, 4j]]), matrix([[1e308, 1]]), [[0, 1], [1e-320, 0]], [1, 2], 0, 1, 70, -9223372036854775808, 0x7fffffffffffffff, -1e308, math.nan, "", "{}%s", [], ["a"], ints(0), len, range(-1, -9223372036854775808, -7)]
def fresh(v): return list(v) if type(v) == "list" else dict(v) if type(v) == "dict" else v
def call(f, args): f(*[fresh(v) for v in args])
def method(v, name, args): call(getattr(fresh(v), name), args)
def index(a, b): a[b]
def cut(a, b, c): a[b:c], a[b::c], a[:b:c]
operators = [index, lambda a, b: a + b, lambda a, b: a * b, lambda a, b: a % b, lambda a, b: a // b, lambda a, b: a << b,
    lambda a, b: a ** b, lambda a, b: a @ b, lambda a, b: a / b, lambda a, b: a >> b, lambda a, b: a in b, lambda a, b: a < b, lambda a, b: a | b, lambda a, b: (-a, ~b)]`)
	r.m.limit, r.m.threshold = fuzzLimit, fuzzLimit
	values, _ := r.m.Global("x").AsSlice()
	random := rand.New(rand.NewPCG(1, 1))
	try := func(fn string, args ...Value) {
		result := r.m.Run(must(r.m.Start(0, r.m.Global(fn), args...)), fuzzBudget)
		if result.Err != nil && result.Err.Code == CodeInternal {
			t.Fatalf("%s%v: %v", fn, args, result.Err)
		}
	}
	arguments := func(n int) (args []Value) {
		for range n {
			args = append(args, values[random.IntN(len(values))])
		}
		return args
	}
	for _, name := range slices.Sorted(maps.Keys(library)) {
		// These take a second to refuse the huge range; see the runaway tests.
		if name == "sum" || name == "all" {
			continue
		}
		for i := range 300 {
			try("call", library[name], r.m.List(arguments(i%4)...))
		}
	}
	for _, v := range values {
		for _, name := range methodNames[v.Kind()] {
			for i := range 200 {
				try("method", v, String(name), r.m.List(arguments(i%4)...))
			}
		}
		for _, other := range values {
			for _, operator := range r.m.Global("operators").seq().elems {
				try("call", operator, r.m.List(v, other))
			}
			for _, third := range values {
				try("cut", v, other, third)
			}
		}
	}
}
