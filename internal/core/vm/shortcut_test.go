package vm

import (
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

func TestShortCutsChangeNoResult(t *testing.T) {
	speed := string(must(os.ReadFile("testdata/speed.star")))
	sources := []string{awkward, speed + `
note([arithmetic(99), calls(9), shot_counts(999), circuit_text(200), records(99), grouping(999), int_keys(999), parsing(1000), slicing(1000), ranking(10000)])`}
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
