package vm

import (
	"flag"
	"slices"
	"testing"

	starjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
)

var generatedPrograms = flag.Uint64("programs", 3000, "how many generated programs to compare with starlark-go")

// runReference runs a program in starlark-go, with the functions of testHost.
func runReference(source string) (notes []string, err error) {
	unary := func(f func(starlark.Value) starlark.Value) *starlark.Builtin {
		return starlark.NewBuiltin("host", func(_ *starlark.Thread, _ *starlark.Builtin, args starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
			return f(args[0]), nil
		})
	}
	thread := new(starlark.Thread)
	globals, err := starlark.ExecFileOptions(dialect, thread, "test.star", source, starlark.StringDict{
		"json":   starjson.Module,
		"struct": starlark.NewBuiltin("struct", starlarkstruct.Make),
		"wait":   unary(func(v starlark.Value) starlark.Value { return v }),
		"note": unary(func(v starlark.Value) starlark.Value {
			notes = append(notes, v.String())
			return starlark.None
		}),
	})
	if err == nil {
		_, err = starlark.Call(thread, globals["main"], nil, nil)
	}
	return notes, err
}

func TestGeneratedProgramsAgreeWithStarlarkGo(t *testing.T) {
	var completed, failed, overflowed, compared, mismatches int
	for seed := range *generatedPrograms {
		source := generateProgram(seed)
		got := runSource(t, source)
		want, wantErr := runReference(source)
		switch {
		case got.err == nil:
			completed++
		case got.err.Code == CodeOverflow: // starlark-go has big integers
			overflowed++
			want, wantErr = want[:min(len(want), len(got.notes))], got.err
		default:
			failed++
		}
		compared += len(want)
		if !slices.Equal(got.notes, want) || (got.err == nil) != (wantErr == nil) || got.err != nil && got.err.Code == CodeInternal {
			i := 0
			for i < min(len(want), len(got.notes)) && want[i] == got.notes[i] {
				i++
			}
			t.Errorf("seed %d, from note %d:\n got %q, %v\nwant %q, %v\n%s", seed, i, got.notes[i:], got.err, want[i:], wantErr, source)
			if mismatches++; mismatches == 5 {
				t.FailNow()
			}
		}
	}
	t.Logf("%d completed, %d failed in both, %d overflowed; %d values compared", completed, failed, overflowed, compared)
	if completed < 5*(failed+overflowed) || failed == 0 {
		t.Error("the generator no longer gives a useful mix of programs")
	}
}

// BenchmarkAgainstStarlarkGo compiles and runs the same programs on both engines.
func BenchmarkAgainstStarlarkGo(b *testing.B) {
	for _, c := range []struct{ name, source string }{
		{"ints", "def main():\n  x = 0\n  for i in range(200000): x = (x + i * 3) % 1000"},
		{"floats", "def main():\n  x = 1.0\n  for i in range(200000): x = x * 0.5 + 1.0 / x"},
		{"calls", "def fib(n): return n if n < 2 else fib(n - 1) + fib(n - 2)\ndef main(): fib(24)"},
		{"dicts", "def main():\n  d = {}\n  for i in range(50000):\n    k = 'k%d' % (i % 500)\n    d[k] = d.get(k, 0) + 1"},
		{"lists", "def main():\n  a = [j * 0.5 for j in range(1000)]\n  for _ in range(100):\n    best = -1.0\n    for i in range(len(a)):\n      v = -a[i] * 2\n      if v > best: best = v\n    for v in a: best += v"},
		{"strings", "def main():\n  n = 0\n  for i in range(20000):\n    for bit in ('0110' + str(i % 2)).elems():\n      n += 1 if bit == '1' else 0"},
	} {
		b.Run(c.name+"/vm", func(b *testing.B) {
			for b.Loop() {
				if r := runSource(b, c.source); r.err != nil {
					b.Fatal(r.err)
				}
			}
		})
		b.Run(c.name+"/starlark-go", func(b *testing.B) {
			for b.Loop() {
				must(runReference(c.source))
			}
		})
	}
}
