package vm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// reuseStatements keep, borrow and pass on arrays and structs in every way that the compiler tells apart.
var reuseStatements = []string{
	"m = post(word.stream(3, i))", "m = post(words(3) + i)", "m = post(a)", "m = post(x = m.value)", "m = post(m.value)", "m = post(SHARED)",
	"m = post([m.value])\nm = post(m.value[0])", "o = post(mix(m.value))", "o = post(o.value)", "a = o.value", "kept.append(o)",
	"a = m.value", "kept.append(m.value)", "kept.append(word.counter(3, i))", "kept.append((m.value, a * 2))", "a = wait(m.value)",
	"a = same(m.value)", "a = same(a * 3)", "a = max([m.value], key = len)", "a = sum([], m.value)", "a = sum([], a + 1)",
	"a = struct(f = same).f(m.value)", "kept.append(m.value.sum)", "a = {}.get(1, m.value)", "a = {}.get(1, words(3))", "a = +m.value",
	"note(m.value.sum())", "note(words(m.value).dot(a * m.value))", "note(m.value.dot(post(a + 1).value))", "a = words(3)", "note(len(m.value))",
	"a = words(a)\na.add_at(1, i)", "a = mix(a - 1, 0)", "note(m.value)", "note(a)", "note(m == o)", "note(1 if m else 0)",
	"a = m.value or a", "a = (m.value if i else a)", "kept.append(lambda v = m.value: v)",
}

func reuseProgram(seed uint64) string {
	random, body := rand.New(rand.NewPCG(seed, 0)), ""
	for range 12 {
		body += "\n" + reuseStatements[random.IntN(len(reuseStatements))]
		if random.IntN(2) == 0 {
			body += "\nkept.append(a)\nm = post(word.stream(3, len(kept)))"
		}
	}
	return fmt.Sprintf(`
SHARED = word.counter(3)
def same(x): return x
def main():
  kept, a = [], words(3)
  m = post(a)
  o = post(a)
  for i in range(4):%s
  note([k() if type(k).count("function") else k for k in kept] + [a, m.value, o.value, SHARED])
`, strings.ReplaceAll(body, "\n", "\n    "))
}

func TestReusedMemoryIsNeverSeen(t *testing.T) {
	for seed := range uint64(300) {
		source := reuseProgram(seed)
		reusing, _ := checkSavedAtEveryStep(t, rules.Latest(), source, 0)

		// The reference frees nothing, as no call site says that it may.
		program := mustCompile(t, source)
		for i := range program.sites {
			site := &program.sites[i]
			site.fresh, site.peeked, site.private = 0, 0, false
		}
		plain := newRunner(t, program, 0).run(testBudget)
		if reusing.err != nil || !slices.Equal(reusing.notes, plain.notes) {
			t.Fatalf("got %q, %s\nwant %q\n%s", reusing.notes, outcome(reusing), plain.notes, source)
		}
	}
}

func TestAHandlerLeavesNoGarbage(t *testing.T) {
	r := newRunner(t, mustCompile(t, `
def main():
  m = post(words(20))
  while True:
    m = post(word.stream(20, mix(m.value).sum()))
`), 0)
	for range 5 {
		r.step(testBudget)
	}
	memory := r.m.Memory()
	if allocations := testing.AllocsPerRun(100, func() { r.step(testBudget) }); allocations > 0 || r.m.Memory() != memory {
		t.Errorf("%v allocations in a step, and memory went from %d to %d", allocations, memory, r.m.Memory())
	}
}

func TestALongMixCanBePaused(t *testing.T) {
	const rounds = 20*mixSlice + 7
	r := newRunner(t, mustCompile(t, fmt.Sprintf("x = mix(5, %d)", rounds)), 0)
	for more := true; more; {
		before := r.m.Fuel()
		if more = r.step(1); r.m.Fuel()-before > 2*mixSlice*fuelMix {
			t.Fatalf("one instruction took %d fuel", r.m.Fuel()-before)
		}
	}
	want := uint64(5)
	for range rounds {
		want = mix(want)
	}
	if got := r.m.Global("x"); got != Int(int64(want)) {
		t.Errorf("got %v, want %d", got, int64(want))
	}
}

func TestOnlyUnchangingGlobalsAreFolded(t *testing.T) {
	for source, want := range map[string]string{
		"A, B = 1, 'b'\ndef f(): return A, B\nnote(f())":                 `(1, "b")`,
		"A = 1\ndef f(): return A\nA += 1\nnote(f())":                    "2",
		"A = 1\ndef f(): return A\nfor A in [3]: pass\nnote(f())":        "3",
		"A = 1\ndef f(): return A\nif A: [(A, B)] = [(4, 0)]\nnote(f())": "4",
		"A = 1\ndef f(): return type(A)\ndef A(): pass\nnote(f())":       `"function"`,
		"if False: A = 1\nnote(A)":                                       "",
		"def f(): return A\nnote(f())\nA = 1":                            "",
	} {
		if r := runSource(t, source); strings.Join(r.notes, "") != want || (r.err != nil) != (want == "") {
			t.Errorf("got %q, %s; want %s from\n%s", r.notes, outcome(r), want, source)
		}
	}
}
