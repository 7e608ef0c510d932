package vm

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

// notedStatements change every kind of object in every way.
var notedStatements = append([]string{
	"l.append(i)", "l.append([i])", "l.extend([i, 1, 2])", "l += [i, 5]", "l.insert(1, i)", "l.insert(-1, [i])", "l.append(0)\nl[-1] = i", "l.append(0)\nl[0] = [i]",
	"l.append(1)\nl.pop()", "l.append(1)\nl.pop(0)", "l.append(77)\nl.remove(77)", "l.clear()", "random.shuffle(l)", "l = [k for k in range(9)]",
	"d[i] = l", "d['a'] = i", "d['b'] = [i]", "d[(i, 'x' * 70)] = 1", "for k in range(30): d[k + 7 * i] = k", "for k in range(25): d.pop(k + i, 0)", "d.pop('a', 0)",
	"d[0] = 1\nd.popitem()", "d.setdefault(i + 50, []).append(1) if i + 50 not in d else 0", "d.update({'a': 1, i: 2}, c = 3)", "d |= {'b': i, 99: 1}", "d.clear()",
	"d = {'a': 1, 'b': d}", "small['a'] += 1", "small['n%d' % i] = i", "small['c'] = i", "s.add(i)", "s.update(range(20))", "s.discard(i)", "s.add(3)\ns.remove(3)",
	"s.add(1)\ns.pop()", "s.clear()", "shared = shared + [get()]", "shared = [i]", "l = [post(w).value.sum() for k in range(2)]", "d = {k: post(w).value for k in range(2)}",
	"for k in walked:\n  walked[k] += 1\n  post(w)", "(words(200) + i).add_at(0, 1)\nnote(len(words(200) + 9))", "m.value.add_at(1, 1)", "note(random.random())",
	"l.append(0)\nfor k in range(300): l[k % len(l)] = k", "for k in range(600):\n  n[k % 200] += 1\n  w.add_at(k % 7, 1)", "for k in range(300): small['a'] += 1",
	"for k in range(300): d[k % 9] = [k]", "for k in range(300):\n  d[k] = 1\n  d.pop(k)", "for k in range(300): shared = [k]",
	"for k in range(300):\n  l.append(k)\n  l.pop(0)", "for k in range(300): (words(200) + k).add_at(0, 1)",
}, changingStatements...)

func notedProgram(seed uint64) string {
	return fmt.Sprintf(`
def main():
  w, f, n = word.stream(200, 1), floats(300), ints(range(200))
  l, d, s, small, walked, shared = [1, 2], {k: k for k in range(20)}, set(range(12)), {"a": 0}, {1: 1, 2: 2}, []
  kept, add, get = [w, {"a": word.counter(200)}, l, d], w.add_at, lambda: len(shared)
  for i in range(4):
    m = post(w)%s
  note([w.sum(), f.sum(), n.sum(), l, d, s, small, walked, shared])
`, drawBody(seed, 25, notedStatements))
}

func saveThread(m *Machine, t *Thread) []byte {
	e := m.NewEncoder(nil)
	_ = e.Divert(nil) // The accounts are not taken back.
	e.Thread(t)
	return e.Finish()
}

// stepNoted runs a step in growing pieces, between which it may restore the machine with its snapshot.
func stepNoted(t *testing.T, r *runner, s *Snapshot, restores bool) *Snapshot {
	for piece := int64(300); r.step(piece) && r.thread.Status() != Blocked; piece += piece / 4 {
		if !restores {
			continue
		}
		e := r.m.NewEncoder(nil)
		e.Thread(r.thread)
		e.Thread(&s.Thread)
		e.Notes(s)
		d := must(newDecoder(r.m.Program(), r.config(), reader{data: e.Finish()}))
		r.m, r.thread, s = d.Machine(), d.Thread(), new(Snapshot)
		d.Thread().MoveTo(&s.Thread)
		if d.Notes(s); d.Finish() != nil {
			t.Fatal(d.Finish())
		}
	}
	return s
}

// runTakingBack runs each step twice, and takes back the first.
func runTakingBack(t *testing.T, source string, restores bool) *runner {
	r := newRunner(t, mustCompile(t, source), 0)
	for r.thread.Status() != Blocked {
		r.step(testBudget)
	}
	for r.thread.Status() == Blocked {
		s, answer, posted, notes := new(Snapshot), must(r.m.Copy(r.answer)), r.posted, len(r.notes)
		r.m.NoteChanges(s, r.thread, None)
		before := saveThread(r.m, &s.Thread)
		if s = stepNoted(t, r, s, restores); !r.m.Rewind(s) || !bytes.Equal(saveThread(r.m, &s.Thread), before) {
			t.Fatalf("after %d notes, with restores %t, the thread is not as it was\n%s", notes, restores, source)
		}
		s.Thread.MoveTo(r.thread)
		r.answer, r.posted, r.notes, s = answer, posted, r.notes[:notes], new(Snapshot)
		r.m.NoteChanges(s, r.thread, None)
		s = stepNoted(t, r, s, restores)
		r.m.DropSnapshot(s)
	}
	return r
}

func TestChangesThatAreTakenBackLeaveNoTrace(t *testing.T) {
	for seed := range uint64(150) {
		source := notedProgram(seed)
		want, got, restored := runSource(t, source), runTakingBack(t, source, false), runTakingBack(t, source, true)
		if want.err != nil || got.err != nil || !slices.Equal(got.notes, want.notes) {
			t.Fatalf("got %q, %v\nwant %q, %v\n%s", got.notes, got.err, want.notes, want.err, source)
		} else if !bytes.Equal(got.save(), restored.save()) || !slices.Equal(got.notes, restored.notes) {
			t.Fatalf("with restores it is %s, and without, %s\n%s", outcome(restored), outcome(got), source)
		}
	}
}

func TestNotesAreGivenUpBeforeTheyTakeMuchMemory(t *testing.T) {
	for body, keeps := range map[string]bool{
		"for i in range(1000): large[0] = i":              true,
		"l = [i for i in range(20000)]":                   true,
		"for i in range(20000): l.append(i); l.pop()":     true,
		"for i in range(20000): l.insert(0, i); l.pop(0)": true,
		"for i in range(20000): l[0] = i":                 true,
		"for i in range(1000): ints(1000 + i)[0] = 1":     true,
		"for i in range(20000): large[0] = i":             false,
		"for i in range(1000): large[0] = ints(1000 + i)": false,
	} {
		r, s := newRunner(t, mustCompile(t, "def main():\n  l, large = [0], [0] * 2000\n  wait()\n  "+body+"\n  wait()"), 1<<20), new(Snapshot)
		for r.thread.Status() != Blocked {
			r.step(testBudget)
		}
		r.m.NoteChanges(s, r.thread, None)
		if r.step(testBudget); r.err != nil || r.m.Rewind(s) != keeps {
			t.Errorf("%q can be taken back: %t, and its error is %v", body, !keeps, r.err)
		} else if !keeps && slices.ContainsFunc(s.Thread.stack, func(v Value) bool { return !v.IsAbsent() }) {
			t.Errorf("after %q, the lost snapshot still holds objects", body)
		}
	}
}

func TestFrequentChangesOfSmallObjectsCostLittleMoreWhenTheyAreNoted(t *testing.T) {
	for _, change := range []string{"l[k % 256] = k", "h[k % 256] += 1", "w.add_at(k & 255, 1)", "d['n'] += 1", "d[k % 100] = k", "l[k % 256] = k; h[k % 256] = k"} {
		var fuel [2]int64
		for noting := range fuel {
			r := newRunner(t, mustCompile(t, "def main():\n  l, h, w, d = [0] * 256, ints(256), words(256), {'n': 0}\n  wait()\n  for k in range(20000): "+change+"\n  wait()"), 0)
			for r.thread.Status() != Blocked {
				r.step(testBudget)
			}
			if noting == 1 {
				r.m.NoteChanges(new(Snapshot), r.thread, None)
			}
			before := r.m.fuel
			r.step(testBudget)
			fuel[noting] = r.m.fuel - before
		}
		if fuel[0] < 20000 || fuel[1] > fuel[0]*5/4 {
			t.Errorf("%s takes %d fuel, and %d if noted", change, fuel[0], fuel[1])
		}
	}
}

func TestNoCountOverlooksWhatTheNotesKeepAlive(t *testing.T) {
	const scratchBytes = 100 * 8 * 10_000
	r, s := newRunner(t, mustCompile(t, "def main():\n  wait()\n  for i in range(100): ints(10000)[0] = 1\n  wait()"), 0), new(Snapshot)
	for r.thread.Status() != Blocked {
		r.step(testBudget)
	}
	r.m.NoteChanges(s, r.thread, None)
	r.step(testBudget)
	if r.m.Weigh(); r.m.Footprint() < scratchBytes || len(s.notes) != 100 {
		t.Errorf("an observer finds %d bytes, and leaves %d notes", r.m.Footprint(), len(s.notes))
	}
	if r.m.Recount(); r.m.Footprint() > scratchBytes/10 || len(s.notes) > 1 || !r.m.Rewind(s) {
		t.Errorf("a recount finds %d bytes, and leaves %d notes", r.m.Footprint(), len(s.notes))
	}
}
