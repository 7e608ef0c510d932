package vm

import (
	"bytes"
	"os"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// awkward meets the short cuts with what lies at and just beyond their edges.
const awkward = `
def main():
  keys = [0, 1, -1, 1.0, 2.5, True, None, "", "a", "b" * 64, "b" * 65, b"a", (), (1,), (1.0,), (1, "a"), (1, ("a",)), ("b" * 65,), (0,) * 8, (0,) * 9, 1 << 53, float(1 << 53)]
  for size in (3, 40):
    d = {}
    for i in range(400):
      k = random.choice(keys[:size] + list(range(size)))
      if i % 5 == 4:
        d.pop(k, None)
      elif i % 2:
        d[k] = d.get(k, 0) + 1
      else:
        d["a"] = d.setdefault(k, i)
      note((d.get(k), k in d, "a" in d and d["a"], len(d)))
    note(d)

  texts = ["", "\x00", "a", "a\x00", "abcdefgh", "abcdefgh\x00", "abcdefghi", "abcdefghj", "é", "z" * 64]
  floats = [0.0, -0.0, 1.5, -1.5, 5e-324, -5e-324, math.inf, -math.inf, math.nan]
  ints = [0, 1, -1, 255, 256, -9223372036854775808, 9223372036854775807]
  for pool in (texts, floats, ints, ints + floats, texts + ["z" * 65], [7]):
    for n in (32, 33, 300):
      pairs = [(random.choice(pool), i) for i in range(n)]
      note([sorted(pairs, key = lambda p: p[0], reverse = backwards) for backwards in (False, True)])

  for a in texts:
    note([(a + b, b.join([a, a, b]), b.join([a]), b.join([]), (a + b + a).split("a"), a and a[0], len(a)) for b in texts + ["y" * 70]])
  note([(str(i), "%d|%s" % (i, i), "{:.1f}".format(i)) for i in ints])
  note([f % (a, b) for f in ("%s%d", "%d %s", "é%s%s%%", "%s" + "y" * 60 + "%s") for a in (-7, 2.5) for b in (3, 1 << 62)] + ["%s|%s" % (a, a) for a in texts])
  note(["%s" % ((1, 2),), "%s%%" % ({},), "" % (), "%d-%d" % ((1, 2) if texts else (3, 4)), "%d-%d" % ((1, 2) if not texts else (3, 4))])
`

// loops has calls and flat loops of every form.
const loops = `
def pairs():
  return [(1, 2), [3, 4], {5: 0, 6: 0}]

def bound(a, b = 2, c = [3]):
  return (a, b, c)

def deep(n):
  return deep(n - 1) + 1 if n else wait(0)

def main():
  d, seen = {"a": 1, "b": [2], "gone": 0, "c": 3}, {}
  d.pop("gone")
  for k, v in d.items():
    d[k + k] = v
    if k == "b":
      continue
    note((k, v))
  for seen["k"], (x, y) in {1: (2, 3), 4: [5, 6]}.items():
    note((seen, x, y))
  note([(k, v) for source in ({}, struct(items = pairs), d) for k, v in source.items() if k != 3])
  columns = [[1, 2, 3], (4.5, "x"), range(7, 99), d, set([8, 9]), floats([0.5, 1.5, 2.5]), []]
  for a in columns:
    note([(i, x) for i, x in enumerate(a, -2)] + [{x: i for i, x in enumerate(a)}])
    for b in columns:
      note([(x, y, z) for x, y, z in zip(a, b, a)])
      for a, b in zip(a, b):
        note([lambda: (a, b)][0]())
        break
      a = columns[0]
  for zip_, x in enumerate([1], 9223372036854775807):
    note(zip_)
  for _ in range(3):
    note([bound(1), bound(1, 5), bound(1, c = 7), bound(c = 1, a = 2, b = 3), deep(40), sorted([2, 1], key = lambda x: bound(x))])
    note([{"k": 1, "l": i, "m": 2, "n": 3, "o": 4, "p": 5, "q": 6, "r": 7, "s": 8} for i in range(2)])
`

// What the inner loop does for an instruction must cost and leave exactly what its general case would.
func TestTheInnerLoopLeavesTheSameFuelAndState(t *testing.T) {
	const garbage = "def main():\n  for n in range(200):\n    x, y = [], [{'a': i} for i in range(n % 9)] + [i for i in range(n)]\n    for i in range(n): x.append(i)"
	sources := []string{awkward, garbage, loops, loops}
	for seed := range uint64(60) {
		sources = append(sources, generateProgram(seed))
	}
	for i, source := range sources {
		general := mustCompile(t, source)
		for _, f := range general.protos {
			for i := range f.quick {
				if q := &f.quick[i]; q.op >= quickIterate && q.op <= quickReturn {
					q.op = quickNever
				}
			}
		}
		limit := int64(i % 2 * 20_000) // which brings many a census
		a, b := newRunner(t, mustCompile(t, source), limit), newRunner(t, general, limit)
		for fuel, more := int64(1), true; more; fuel = fuel*7%4001 + 1 {
			more = a.step(fuel)
			if b.step(fuel); !bytes.Equal(a.save(), b.save()) || a.m.Fuel() != b.m.Fuel() {
				t.Fatalf("the states differ at %d and %d fuel in\n%s", a.m.Fuel(), b.m.Fuel(), source)
			}
		}
	}
}

func TestFlatLoopsFailAsTheOthersDo(t *testing.T) {
	for _, iterable := range []string{
		"zip([1], 2)", "zip('a', [1])", "enumerate(3)", "enumerate([1], 'a')", "enumerate([1, 2], 9223372036854775807)",
		"[].items()", "struct(items = lambda: 1).items()", "struct(items = lambda: [(1, 2, 3)]).items()",
	} {
		source := "def main():\n  for a, b in " + iterable + ": pass"
		got, want := runSource(t, source).err, newRunner(t, mustCompileUnder(t, rules.Set{}, source), 0).run(testBudget).err
		if got == nil || want == nil || got.Error() != want.Error() {
			t.Errorf("%s: got %v, want %v", iterable, got, want)
		}
	}
}

func TestShortCutsChangeNoResult(t *testing.T) {
	speed := string(must(os.ReadFile("testdata/speed.star")))
	sources := []string{awkward, speed + `
note([arithmetic(99), calls(9), shot_counts(999), circuit_text(200), records(99), grouping(999), int_keys(999), parsing(1000), slicing(1000), ranking(10000)])
note([matrices(64000), search(10000), descent(99), expectation(640), edit_distance(14400), trees(8191), keywords(99), stack(4000)])`, loops}
	for seed := range uint64(100) {
		sources = append(sources, reuseProgram(seed))
	}
	for _, source := range sources {
		general := newRunner(t, mustCompileUnder(t, rules.Set{}, source), 0).run(testBudget)
		short := runSource(t, source)
		if general.err != nil || len(short.notes) != len(general.notes) {
			t.Fatalf("%s, and with short cuts, %s", outcome(general), outcome(short))
		}
		for i, want := range general.notes {
			if short.notes[i] != want {
				t.Fatalf("note %d:\n got %s\nwant %s", i, short.notes[i], want)
			}
		}
	}
}
