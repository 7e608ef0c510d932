package vm

import (
	"encoding/binary"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// handlerSource is the message handler of workloads/FORMAT.md.
const handlerSource = `
def handler(p, n, work, records, size):
    state = word.stream(n, p << 32)
    count, chain = 0, 0
    while True:
        m = recv()
        if m.kind == "finish":
            return count, mix(state).sum(), chain
        x = mix(m.value.sum(), work)
        count += 1
        state.add_at(word.mod(x, n), x)
        chain = mix(chain ^ x)
        emit(word.stream(records, x))
        if size:
            send(word.stream(size, word.add(x, 0x100000000)))
`

var messageShape = NewShape("kind", "value", "tag", "key", "sender")

// handlerRig runs many handlers, and keeps the last message that one sent.
type handlerRig struct {
	m       *Machine
	threads []*Thread
	sent    Value
}

func newHandlerRig(t testing.TB, processes int, args ...Value) *handlerRig {
	rig := new(handlerRig)
	host := NewHost(
		HostFunc{Name: "recv", Fn: func(*Call) (Value, error) { return None, ErrBlock }},
		HostFunc{Name: "emit", Params: "x", Fn: func(*Call) (Value, error) { return None, nil }},
		HostFunc{Name: "send", Params: "x", Fn: func(c *Call) (Value, error) {
			message, err := c.Machine.Pack(c.Arg(0))
			rig.sent = message.Value
			return None, err
		}},
	)
	program := must(Compile(rules.Latest(), "handler.star", []byte(handlerSource), host.Names()))
	rig.m = must(NewMachine(program, Config{Host: host, MemoryLimit: 1 << 30, Roots: func(c *Census) {
		for _, thread := range rig.threads {
			c.Thread(thread)
		}
	}}))
	rig.m.Run(rig.m.StartTopLevel(0), testBudget)
	for p := range processes {
		thread := must(rig.m.Start(0, rig.m.Global("handler"), append([]Value{Int(int64(p))}, args...)...))
		rig.threads = append(rig.threads, thread)
		if result := rig.m.Run(thread, testBudget); result.Status != Blocked {
			t.Fatal(result.Err)
		}
	}
	return rig
}

func (rig *handlerRig) deliver(p int, kind string, payload Value) Result {
	rig.m.Resume(rig.threads[p], rig.m.Struct(messageShape, String(kind), payload, None, None, Int(0)))
	return rig.m.Run(rig.threads[p], testBudget)
}

func TestHandlerMatchesTheWorkloadExample(t *testing.T) {
	const processes = 6
	rig := newHandlerRig(t, processes, Int(4), Int(3), Int(1), Int(0))
	for _, input := range [][]uint64{{1, 2}, {3, 4}} {
		data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, input[0]), input[1])
		rig.deliver(int(input[0]+input[1])%processes, "message", arrayFromBytes(rig.m, KindWords, data))
	}
	var handled, digest int64
	for p := range processes {
		report, _ := rig.deliver(p, "finish", None).Value.AsSlice()
		handled += report[0].int()
		digest += report[1].int()
	}
	if handled != 2 || digest != 0x7972175b32704eb0 {
		t.Errorf("count %d, digest %#x", handled, digest)
	}
}

// BenchmarkHandler handles one 64-byte message, with no mix rounds, 7 records
// and one message out. It includes building, copying and fingerprinting it.
func BenchmarkHandler(b *testing.B) {
	for _, size := range []struct {
		name      string
		processes int
	}{{"100", 100}, {"40000", 40_000}} {
		b.Run(size.name, func(b *testing.B) {
			rig := newHandlerRig(b, size.processes, Int(32), Int(0), Int(7), Int(8))
			rig.sent = rig.m.Words(make([]uint64, 8))
			start, random := rig.m.Fuel(), uint64(0)
			b.ReportAllocs()
			for b.Loop() {
				random = mix(random)
				if result := rig.deliver(int(random>>32)%size.processes, "message", rig.sent); result.Status != Blocked {
					b.Fatal(result.Err)
				}
			}
			b.ReportMetric(float64(rig.m.Fuel()-start)/float64(b.N), "fuel/op")
		})
	}
}

func (rig *handlerRig) save(dst []byte) []byte {
	e := rig.m.NewEncoder(dst)
	for _, thread := range rig.threads {
		e.Thread(thread)
	}
	return e.Finish()
}

// BenchmarkSave saves 40,000 blocked handlers with 256 bytes of state each.
func BenchmarkSave(b *testing.B) {
	rig := newHandlerRig(b, 40_000, Int(32), Int(0), Int(7), Int(8))
	saved := rig.save(nil)
	b.SetBytes(int64(len(saved)))
	for b.Loop() {
		rig.save(saved[:0])
	}
}

const someMatrix = "a = matrix([[complex(random.random(), random.random()) for _ in range(60)] for _ in range(60)])"

// fuelCases each repeat one kind of operation, in its worst known form.
var fuelCases = []struct{ name, setup, body string }{
	{"int", "x = 0", "x = (x + i * 3) % 1000"},
	{"float", "x = 1.0", "x = x * 0.5 + 1.0 / x"},
	{"call", "f = lambda a, b: a", "f(i, 1)"},
	{"keywords", "f = lambda a, b = 1, **c: a", "f(a = i, z = 1)"},
	{"closure", "", "f = lambda: i"},
	{"builtin", "", "len('abc')"},
	{"field", "s = struct(a = 1, b = 2, c = 3)", "s.c"},
	{"struct", "", "struct(a = i, b = 2, c = 3)"},
	{"list", "", "[i, i, i]"},
	{"comprehension", "", "[j for j in range(1000)]"},
	{"repeat", "", "[None] * 1000000"},
	{"concat", "s = 'x' * 1000000", "s + s"},
	{"insert", "x = [[]] * 100000", "x.insert(0, x.pop(0))"},
	{"small dict", "", "{'a': i, 'b': 2}['b']"},
	{"dict growth", "", "{j: j for j in range(300000)}"},
	{"dict lookup", "d = {j: j for j in range(1000000)}", "d[word.mod(mix(i), 1000000)]"},
	{"dict churn", "d = {j: j for j in range(1000)}", "d[i + 1000] = d.popitem()"},
	{"sort ints", "x = list(mix(word.counter(300000)))", "sorted(x)"},
	{"sort strings", "x = [str(w) for w in mix(word.counter(300000))]", "sorted(x)"},
	{"sort long prefixes", "x = ['p' * 44 + str(w) for w in mix(word.counter(300000))]", "sorted(x)"},
	{"sort few", "x = list(mix(word.counter(33)))", "sorted(x)"},
	{"text keys", "k = [str(w) for w in mix(word.counter(100000))]; d = {s: 1 for s in k}", "d[k[word.mod(mix(i), 100000)]]"},
	{"small objects", "x = [None] * 1000000", "x[word.mod(mix(i), 1000000)] = {'a': (i, str(i))}"},
	{"sort by key", "x = list(mix(word.counter(1000)))", "sorted(x, key = lambda w: w >> 1)"},
	{"equal", "x = [[j] for j in range(300000)]; random.shuffle(x); y = copy(x)", "x == y"},
	{"hash", "x = tuple([(j,) for j in range(1000)])", "hash(x)"},
	{"pack", "x = [{'a': [j]} for j in range(1000)]", "pack(x)"},
	{"repr", "x = [(j, 'a\\n', j / 3) for j in range(1000)]", "repr(x)"},
	{"percent", "", "'%d %s' % (i, 'a')"},
	{"format", "", "'{:>8.3f} {}'.format(i / 7, i)"},
	{"long float", "", "'%.300f %.300e' % (1e300, 5e-324)"},
	{"parse float", "s = '2.4703282292062327' + '2' * 700 + 'e-324'", "float(s)"},
	{"search", "s = 'a' * 100000; t = 'a' * 30 + 'b' + 'a' * 30", "t in s"},
	{"long search", "s = 'a' * 100000; t = 'a' * 3000 + 'b'", "s.rfind(t); s.count(t)"},
	{"split", "s = 'a b ' * 10000", "s.split(); s.split(' ')"},
	{"replace", "s = 'a' * 100000", "s.replace('a', 'bb'); s.replace('', 'c')"},
	{"case", "s = 'aB ' * 10000", "s.title()"},
	{"strip", "s = 'é' * 10000", "s.strip('aüöé')"},
	{"join", "x = ['a'] * 10000", "','.join(x)"},
	{"json", "x = [{'a': j, 'b\\n': [j / 3]} for j in range(1000)]", "json.decode(json.encode(x))"},
	{"set", "a = set(range(1000)); b = set(range(500, 1500))", "a ^ b"},
	{"zip", "x = list(range(1000))", "zip(x, enumerate(x))"},
	{"fmod", "", "1e300 % 3e-300"},
	{"sin", "", "math.sin(1e22)"},
	{"pow", "", "math.pow(1.1, 3.3); math.log(3.3); math.asin(0.3)"},
	{"mix", "", "mix(i, 1000)"},
	{"mix array", "a = words(1000)", "mix(a, 10)"},
	{"array", "a = floats(range(10000))", "(a * a + 1.0).sum()"},
	{"word array", "a = mix(word.counter(10000))", "(a * a % 7).sum()"},
	{"complex", "z = 0.6 + 0.8j", "z = z * z / z"},
	{"complex power", "z = 0.6 + 0.8j", "z ** z; cmath.exp(z); abs(z)"},
	{"matrix product", someMatrix, "a @ a"},
	{"matrix sum", someMatrix, "(a + a / 3j).H"},
	{"matrix inverse", someMatrix, "linalg.inv(a)"},
	{"matrix fit", someMatrix, "linalg.lstsq(a, a)"},
	{"matrix eigenvalues", someMatrix, "linalg.eig(a)"},
	{"matrix exponential", someMatrix, "linalg.expm(a); linalg.norm(a)"},
	{"matrix of two rows", "a = matrix([[1, 2j], [3, 4]])", "linalg.eig(a); linalg.kron(a, a); linalg.expm(a)"},
	{"statistics", "x = [random.random() for _ in range(10000)]", "statistics.median(x); statistics.correlation(x, x)"},
	{"census", "x = [[j] for j in range(1000000)]; random.shuffle(x)", "words(100000)"},
}

// BenchmarkFuel reports nanoseconds for each unit of fuel, which should be
// near 1 and never above 3.
func BenchmarkFuel(b *testing.B) {
	for _, c := range fuelCases {
		b.Run(c.name, func(b *testing.B) {
			r := newRunner(b, mustCompile(b, "def main():\n  "+c.setup+"\n  wait()\n  for i in range(1 << 40):\n    "+c.body), 0)
			for r.thread.Status() != Blocked && r.step(testBudget) {
			}
			start := r.m.Fuel()
			for b.Loop() {
				if !r.step(1_000_000) {
					b.Fatal(r.err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(r.m.Fuel()-start), "ns/fuel")
			b.ReportMetric(0, "ns/op")
		})
	}
}
