package vm

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// checkSavedAtEveryStep runs a program twice: straight through, and from its
// decoded bytecode with a save and restore after every instruction.
func checkSavedAtEveryStep(t *testing.T, set rules.Set, source string, limit int64) (whole *runner, steps int) {
	t.Helper()
	program := mustCompileUnder(t, set, source)
	whole = newRunner(t, program, limit).run(testBudget)
	stepped := newRunner(t, must(DecodeProgram(program.Encode())), limit)
	for ; stepped.step(1); steps++ {
		stepped.reload()
	}
	if !slices.Equal(stepped.notes, whole.notes) || outcome(stepped) != outcome(whole) || !bytes.Equal(stepped.save(), whole.save()) {
		t.Fatalf("restored: %q, %s\nstraight: %q, %s\n%s", stepped.notes, outcome(stepped), whole.notes, outcome(whole), source)
	}
	return whole, steps
}

func outcome(r *runner) string {
	text := fmt.Sprintf("%s, fuel %d, memory %d", r.thread.Status(), r.m.Fuel(), r.m.Memory())
	if r.err != nil {
		text += "\n" + r.err.Traceback()
	}
	return text
}

func TestSavingAtEveryInstructionChangesNothing(t *testing.T) {
	sources := languagePrograms(t)
	for seed := range uint64(300) {
		sources = append(sources, generateProgram(seed))
	}
	checkAllSavedAtEveryStep(t, rules.Set{}, sources)
	checkAllSavedAtEveryStep(t, rules.Latest(), append(sources, laterPrograms(t)...))
}

func checkAllSavedAtEveryStep(t *testing.T, set rules.Set, sources []string) {
	total, outOfMemory := 0, 0
	for i, source := range sources {
		_, steps := checkSavedAtEveryStep(t, set, source, 0)
		// A limit near the program's needs makes the census run all the time.
		tight, more := checkSavedAtEveryStep(t, set, source, 1500+int64(i%20)*100)
		total += steps + more
		outOfMemory += count(tight.err != nil && tight.err.Code == CodeMemory)
	}
	t.Logf("%d restores; %d of %d programs ran out of memory", total, outOfMemory, len(sources))
	if outOfMemory < 20 || outOfMemory > len(sources)-20 {
		t.Error("the limits are no longer near the programs' needs")
	}
}

func TestSharingSurvivesARestore(t *testing.T) {
	source := `
CONSTANT = "` + strings.Repeat("c", 5000) + `"
def main():
    long, kept, d = "x" * 3000, [], {}
    for i in range(1000):
        kept.append([long, CONSTANT, long[:9], long + "", range(i, 9)][i % 5] if i % 50 < 5 else None)
        d[str(i)] = kept
        d.pop(str(i - 11 - i % 3), None)
        note(i)
`
	for set, limit := range map[rules.Set]int64{{}: 20_000, rules.Latest(): 21_000} {
		r, _ := checkSavedAtEveryStep(t, set, source, limit)
		if r.err == nil || r.err.Code != CodeMemory || len(r.notes) < 100 {
			t.Errorf("semantics %d, after %d rounds: %s", set.Version(), len(r.notes), outcome(r))
		}
	}
}

func TestVeryDeepValuesAreSavedAndFrozen(t *testing.T) {
	r := runSource(t, "x = None\nfor i in range(300000):\n  x = [x]")
	r.reload()
	depth := 0
	for v := r.m.Global("x"); !v.IsNone() && v.immutable(); v = v.seq().elems[0] {
		depth++
	}
	if depth != 300_000 {
		t.Errorf("got %d frozen levels", depth)
	}
}

func TestADictsIndexFollowsFromItsEntries(t *testing.T) {
	m, random, d := scratchMachine(), rand.New(rand.NewPCG(1, 1)), new(dict)
	model := map[int64]bool{}
	for step := range 20_000 {
		m.opStart = m.fuel
		key, growing := random.Int64N(300), step/2000%2 == 0
		if had := model[key]; growing == (random.IntN(20) > 0) {
			if model[key] = true; m.put(d, Int(key), None) == had {
				t.Fatalf("step %d: put is wrong", step)
			}
		} else if delete(model, key); m.remove(d, Int(key)).IsAbsent() == had {
			t.Fatalf("step %d: remove is wrong", step)
		}
		if rebuilt, _ := buildIndex(d.entries); !slices.Equal(rebuilt, d.index) || d.live != len(model) {
			t.Fatalf("step %d: the index differs from a rebuilt one", step)
		}
	}
}

func TestSavedStateNeedsItsOwnProgramAndVersion(t *testing.T) {
	r := runSource(t, "x = [1]")
	saved, program := r.save(), r.m.Program()
	if err := r.restore(mustCompile(t, "x = [2]"), saved); err == nil || !strings.Contains(err.Error(), "another program") {
		t.Errorf("got %v", err)
	}
	for n := range saved {
		if r.restore(program, saved[:n]) == nil {
			t.Errorf("%d of %d bytes were accepted", n, len(saved))
		}
	}
	bytecode := program.Encode()
	saved[len(stateMagic)]++
	bytecode[len(programMagic)]++
	_, programErr := DecodeProgram(bytecode)
	for _, err := range []error{r.restore(program, saved), programErr} {
		if err == nil || !strings.Contains(err.Error(), "upgrade this node") {
			t.Errorf("got %v", err)
		}
	}
}

// TestSemanticsAreFixed pins bytecode, results, fuel, memory and saved bytes.
// It must pass on every processor. If a change to the VM alters the digest, old
// journals would replay differently: that change must be gated on a later rules.Set.
// Editing the test programs alters it too, so do that in a commit of its own.
func TestSemanticsAreFixed(t *testing.T) {
	sources := languagePrograms(t)
	for seed := range uint64(200) {
		sources = append(sources, generateProgram(seed))
	}
	wantDigest(t, rules.Set{}, sources, "6156c6e699eb283a6760bf65c811c075c810acf696e5ca068809a4ca51649cc5")
	wantDigest(t, must(rules.For(2)), slices.Concat(sources, laterPrograms(t), []string{algebraAtRandom}), "6e58263307b1a4507e494eb374d8f7acb2113ef59b328bdb90aea44cc469d790")
}

const algebraAtRandom = `
for n in range(2, 40):
  x, y = [random.gauss() for _ in range(n)], [random.uniform(-9, 9) for _ in range(n)]
  z, s = complex(x[0], y[0]), statistics
  a = matrix([[z, x[1]], [y[1], z ** 0.3]])
  note((s.mean(x, y), s.quantile(x, 0.3), s.stdev(x), s.correlation(x, y), s.linear_regression(x, y), x @ y, floats(y) ** 3, z ** z, cmath.polar(z / n)))
  note((linalg.eigh(a @ a.H), linalg.eig(a), linalg.expm(a), linalg.lstsq(zip(x, y), y), f"{x[0]:.3%}"))
`

func wantDigest(t *testing.T, set rules.Set, sources []string, want string) {
	digest := sha256.New()
	for _, source := range sources {
		r := newRunner(t, mustCompileUnder(t, set, source), 8000)
		digest.Write(r.m.Program().Encode())
		for r.step(2000) {
			digest.Write(r.save())
		}
		fmt.Fprintf(digest, "%v %v %v", r.notes, r.thread.Status(), r.save())
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != want {
		t.Errorf("version %d: digest %s", set.Version(), got)
	}
}
