package vm

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

const (
	outOfFuel = Code("") // still running when the budget is spent
	dag       = "x, y = (1,), (1,)\nfor i in range(100):\n  x, y = (x, x), (y, y)\n"
	cycle     = "x, y = [], []\nx.append(x)\ny.append(y)\n"
	deep      = "x = ()\nfor i in range(10000):\n  x = (x,)\n"
)

// collidingKeys returns ints whose hashes agree in their low 12 bits.
func collidingKeys(n int) string {
	var keys []string
	for key := uint64(0); len(keys) < n; key++ {
		if mix(key)&0xfff == 0 {
			keys = append(keys, fmt.Sprint(key))
		}
	}
	return strings.Join(keys, ",")
}

var runaways = []struct {
	name, source string
	want         Code
}{
	{"endless loop", "while True: pass", outOfFuel},
	{"huge range", "for i in range(1 << 62): pass", outOfFuel},
	{"endless garbage", "while True: x = [0] * 1000", outOfFuel},
	{"endless key function", "def f(x):\n  while True: pass\nsorted([1], key = f)", outOfFuel},
	{"endless blocking", "while True: wait(1)", outOfFuel},
	{"recursion", "def f(): f()\nf()", CodeDepth},
	{"recursion through a key", "def f(x): max([1], key = f)\nf(1)", CodeDepth},
	{"wide recursion", "def f():\n  return max(" + strings.Repeat("0, ", 250) + "max(" + strings.Repeat("0, ", 250) + "f()))\nf()", CodeMemory},
	{"growing list", "x = []\nwhile True: x.append(1)", CodeMemory},
	{"growing dict", "x = {}\nwhile True: x[len(x)] = 1", CodeMemory},
	{"growing chain", "x = None\nwhile True: x = (x,)", CodeMemory},
	{"growing closures", "def wrap(f): return lambda: f\nx = None\nwhile True: x = wrap(x)", CodeMemory},
	{"doubling string", "x = 'a'\nwhile True: x += x", CodeMemory},
	{"doubling list", "x = [1]\nwhile True: x += x", CodeMemory},
	{"doubling repr", "x = '\\\\'\nwhile True: x = repr(x)", CodeMemory},
	{"string repeat", "'ab' * 0x7fffffffffffffff", CodeMemory},
	{"list repeat", "[1, 2] * (1 << 62)", CodeMemory},
	{"array", "floats(1 << 61)", CodeMemory},
	{"counter", "word.stream(0x7fffffffffffffff)", CodeMemory},
	{"list of a range", "list(range(1 << 40))", CodeMemory},
	{"set of a range", "set(range(1 << 40))", CodeMemory},
	{"sorted range", "sorted(range(1 << 40))", CodeMemory},
	{"zip", "zip(*[range(100000)] * 1000)", CodeMemory},
	{"star arguments", "len(*range(1 << 40))", CodeMemory},
	{"join", "x = 'a' * 100000\nx.join([x] * 100000)", CodeMemory},
	{"replace", "x = 'a' * 100000\nx.replace('a', x)", CodeMemory},
	{"format", "('{0}' * 100000).format('a' * 100000)", CodeMemory},
	{"split", "(',' * 2000000).split(',')", CodeMemory},
	{"JSON expansion", "json.decode('[' + '{},' * 500000 + '0]')", CodeMemory},
	{"print a DAG", dag + "str(x)", CodeMemory},
	{"encode a DAG as JSON", dag + "json.encode(x)", CodeMemory},
	{"send a DAG", dag + "pack(x)", CodeCost},
	{"compare DAGs", dag + "x == y", CodeCost},
	{"hash a DAG", dag + "{x: 1}", CodeCost},
	{"send one string many times", "pack(['a' * 100000] * 100000)", CodeCost},
	{"sum of a range", "sum(range(1 << 40))", CodeCost},
	{"quadratic sum", "sum([[0] * 100] * 100000, [])", CodeMemory},
	{"quadratic search", "'a' * 500000 + 'b' in 'a' * 1000000", CodeCost},
	{"quadratic strip", "('é' * 500000).strip('ü' * 500000 + 'é')", CodeCost},
	{"mix rounds", "mix(1, 1 << 60)", outOfFuel},
	{"mix rounds of nothing", "mix(words(0), 1 << 60)", CodeCost},
	{"colliding keys", "set([" + collidingKeys(300) + "])", CodeCost},
	{"shift", "1 << (1 << 62)", CodeOverflow},
	{"squaring", "x = 3\nwhile True: x *= x", CodeOverflow},
	{"long number", "int('9' * 1000000)", CodeOverflow},
	{"long float", "float('9' * 1000000)", CodeValue},
	{"compare cycles", cycle + "x == y", CodeDepth},
	{"sort cycles", cycle + "sorted([x, y])", CodeDepth},
	{"send a cycle", cycle + "pack(x)", CodeDepth},
	{"encode a cycle", cycle + "json.encode(x)", CodeDepth},
	{"print deep", deep + "str(x)", CodeDepth},
	{"hash deep", deep + "hash(x)", CodeDepth},
	{"copy deep", "x = []\nfor i in range(10000): x = [x]\ncopy(x)", CodeDepth},
	{"decode deep", "json.decode('[' * 5000 + ']' * 5000)", CodeDepth},
}

func TestRunawayProgramsAreStopped(t *testing.T) {
	const limit, budget = 4 << 20, 100_000_000
	for _, c := range runaways {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRunner(t, mustCompile(t, c.source), limit).run(budget)
			got := outOfFuel
			if r.err != nil {
				got = r.err.Code
			}
			if got != c.want || r.thread.Status() == Done || r.m.Fuel() > budget+MaxOpFuel+MaxOpFuel/10 {
				t.Errorf("want code %q, got %s", c.want, outcome(r))
			}
		})
	}
}

func liveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each program keeps as much real memory as it can for what is counted.
func TestRealMemoryStaysNearTheLimit(t *testing.T) {
	const limit = 512 << 10
	for _, hoard := range []string{
		"i", "[]", "(i, i, i, i, i)", "{i: i}", "set(range(9))", "str(i)", "'x' * 65", "words(0)", "range(i, 9)", "struct(a = i)",
		"keep.append", "lambda: i", "('x' * 10000)[:70]", "('x' * 10000 + ',').split(',')[1]", "('x' * 64)[:1]", "repr('x' * 70)",
		"shrunk([0] * 300)", "shrunk(set(range(100)))", "json.decode('[\"a\"' + ' ' * 3000 + ']')",
	} {
		before := liveHeap()
		r := newRunner(t, mustCompile(t, `
def shrunk(x):
    while len(x) > 1:
        x.pop()
    return x
keep = []
for i in range(1 << 40):
    keep.append(`+hoard+`)`), limit).run(testBudget)
		kept := liveHeap() - before // the globals outlive the failed thread
		t.Logf("%.2f times the limit: %s", float64(kept)/limit, hoard)
		if r.err.Code != CodeMemory || kept < limit/4 || kept > 3*limit {
			t.Errorf("%s kept %d bytes: %s", hoard, kept, outcome(r))
		}
	}
}

func TestGarbageDoesNotCountAgainstTheLimit(t *testing.T) {
	source := "keep = 'x' * 900000\nfor i in range(2000):\n  'y' * 50000"
	if r := newRunner(t, mustCompile(t, source), 1<<20).run(testBudget); r.thread.Status() != Done {
		t.Error(outcome(r))
	}
}

func TestBlockedThreadsAreSmall(t *testing.T) {
	const threads = 500_000
	before := liveHeap()
	r := runSource(t, "def serve(id):\n  while True:\n    m = wait()")
	all := make([]*Thread, threads)
	for i := range all {
		all[i] = must(r.m.Start(0, r.m.Global("serve"), Int(int64(i))))
		r.m.Run(all[i], testBudget)
	}
	each := (liveHeap() - before) / threads
	t.Logf("%d bytes each, counted as %d", each, all[0].bytes())
	if each > 300 || all[threads-1].Status() != Blocked || all[0].bytes()*threads > DefaultMemoryLimit {
		t.Errorf("%d bytes each", each)
	}
}
