package vm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// changingStatements change, free and give away arrays that a snapshot may have yet to copy.
var changingStatements = []string{
	"w[i] = w[i] + 1", "w[-1] = i", "w.add_at(i, 3)", "w.add_at(-2, i)", "f[i] = 0.5 + i", "f[i + 1] = i", "f.add_at(0, 1.5)",
	"n[i] += 2", "n.add_at(i, 7)", "kept[0][i] = 9", "kept[1]['a'].add_at(5, 1)", "add(i, 11)", "m.value[i] = 4", "w += 1", "kept.append(w)",
	"for k in range(20): w[k % 3] += k", "for k in range(63 + i): w.add_at(k % 5, k)", "for k in range(70): f[-k] = k", "for k in range(150): n[k % 9] = k",
	"m = post(word.stream(200, i))", "m = post(w)", "m = post(words(200) + m.value.sum())", "w = words(200) + i",
	"o = post(w + i)\no = post(word.stream(200, o.value.sum()))\nnote(len(words(200) + 5))",
	"note(mix(w + 3, len(post(n).value)).sum())\nnote(len(words(200)))", "note(w.dot(post(w + 2).value))", "note(len(copy(w)))",
}

// drawBody returns so many of the statements, indented for a loop in a function.
func drawBody(seed uint64, count int, statements []string) string {
	random, body := rand.New(rand.NewPCG(seed, 0)), ""
	for range count {
		body += "\n" + statements[random.IntN(len(statements))]
	}
	return strings.ReplaceAll(body, "\n", "\n    ")
}

func changingProgram(seed uint64) string {
	return fmt.Sprintf(`
def main():
  w, f, n = word.stream(200, 1), floats(300), ints(range(200))
  kept, add = [w, {"a": word.counter(200)}], w.add_at
  for i in range(4):
    m = post(w)%s
  note([w.sum(), f.sum(), n.sum(), kept[0].sum(), kept[1]["a"].sum()])
`, drawBody(seed, 14, changingStatements))
}

// snapshots takes one at most of the times that the program blocks, and returns two of every three as they are after the next step.
func snapshots(t *testing.T, source string, atOnce bool) (r *runner, saved [][]byte) {
	r = newRunner(t, mustCompile(t, source), 0)
	for step, more := 0, true; more; step++ {
		var s Snapshot
		taken := r.thread.Status() == Blocked && step%5 != 0 && r.m.TakeSnapshot(&s, r.thread, None, 1<<20)
		if atOnce {
			r.m.CompleteSnapshot()
		}
		if more = r.step(testBudget); taken && step%3 != 0 {
			e := r.m.NewEncoder(nil)
			e.Thread(r.thread)
			e.Thread(&s.Thread)
			saved = append(saved, e.Finish())
		}
		r.m.DropSnapshot(&s)
	}
	return r, saved
}

func TestACopyThatIsPutOffIsTheSame(t *testing.T) {
	for seed := range uint64(300) {
		source := changingProgram(seed)
		early, want := snapshots(t, source, true)
		late, got := snapshots(t, source, false)
		if late.err != nil || outcome(late) != outcome(early) || !slices.Equal(late.notes, early.notes) {
			t.Fatalf("got %q, %s\nwant %q, %s\n%s", late.notes, outcome(late), early.notes, outcome(early), source)
		}
		if len(got) == 0 || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("the %d snapshots differ\n%s", len(got), source)
		}
	}
}

func TestAStepThatChangesLittleCopiesNoLargeArray(t *testing.T) {
	r := newRunner(t, mustCompile(t, "def main():\n  w = words(1000) + 7\n  wait()\n  w[0] = 1\n  w.add_at(-1, 1)\n  wait()"), 0)
	for r.thread.Status() != Blocked {
		r.step(testBudget)
	}
	var s Snapshot
	r.m.TakeSnapshot(&s, r.thread, None, 1<<20)
	r.step(testBudget)
	before := sumWords(s.arrays[0].array())
	r.m.CompleteSnapshot()
	if after := sumWords(s.arrays[0].array()); before != 0 || after != 7000 {
		t.Errorf("the copy's sum was %d, and then %d", before, after)
	}
}
