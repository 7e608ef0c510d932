package vm

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

var edgeValues = strings.Fields(`0 1 -1 2 3 63 64 -9223372036854775808 9223372036854775807 9007199254740993
	0.0 -0.0 1.0 -2.5 1e308 math.inf math.nan None True False "" "a" "ab" "b" b"a" "a"*70
	[] [1,2,3] (1,2.0) {1:2} {"a":1} range(3) range(1,9,2) words([1,-1,3]) ints([4,5]) floats([0.5,1.5]) words(0)
	struct(f=1,long_name_a=2,long_name_b=3) struct(long_name_b=4)`)

// withoutShortCuts sends every instruction that has a general case there.
func withoutShortCuts(p *Program) *Program {
	for _, f := range p.protos {
		for i := range f.quick {
			if q := &f.quick[i]; q.op > quickGetFree && q.op != quickJump {
				q.op = quickNever
			}
			f.quick[i].cut = noCut
		}
	}
	return p
}

func TestTheInnerLoopAgreesWithTheGeneralCases(t *testing.T) {
	bodies := []string{
		"note(-X)", "note(not X)", "note(1 if X else 0)", "note(0 if not X else 1)", "note([e for e in X])", "note(len(X))",
		"note(mix(X))", "note(X.sum())", "note(X.f)", "note(X.long_name_a)", "note(X.long_name_b)", "note(X[Y])",
		"X[Y] = 7; note(x)", "X[1] = Y; note(x)", "X.add_at(Y, 7); note(x)", "X.add_at(1, Y); note(x)", "note(mix(X, Y % 100))",
		"note(X.get(Y))", "note(X.get(1, Y))", "X.append(Y); note(x)", "note(str(X))", "note(X in Y)", "note(X['a'])", "note({X: 1, Y: 2})",
		"a, b = X; note((a, b))", "X['a'] = Y; X['new'] = 2; note(x)", "note(('a' in X, 'z' in X))",
	}
	for _, op := range strings.Fields("+ - / // % & | ^ << >>") {
		bodies = append(bodies, "note(X "+op+" Y)")
	}
	bodies = append(bodies, "note(X * Y if type(x) in ('int', 'float') and type(y) in ('int', 'float') else 0)")
	for _, op := range strings.Fields("== != < <= > >=") {
		bodies = append(bodies, fmt.Sprintf("note([1 if X %s Y else 0, 1 if not X %[1]s Y else 0, X %[1]s Y])", op))
	}
	for _, w := range wordOps {
		bodies = append(bodies, "note(word."+w.name+"(X, Y))")
	}
	for _, body := range bodies {
		ys := edgeValues
		if !strings.Contains(body, "Y") {
			ys = ys[:1]
		}
		for _, y := range ys {
			var source strings.Builder
			var cases []string
			for i, x := range edgeValues {
				forms := [][2]string{{"x", "y"}}
				if _, err := strconv.ParseInt(y, 10, 64); err == nil {
					forms = append(forms, [2]string{"x", y})
				}
				if strings.Contains(body, "note(x)") || !strings.Contains(body, "Y") { // a constant, and a frozen value
					forms = append(forms, [2]string{x, "y"}, [2]string{fmt.Sprint("g", i), "y"})
					fmt.Fprintf(&source, "g%d = %s\n", i, x)
				}
				for _, form := range forms {
					line := strings.NewReplacer("X", "("+form[0]+")", "Y", "("+form[1]+")").Replace(body)
					cases = append(cases, fmt.Sprintf("def f%d():\n  x, y = %s, %s\n  %s\n", len(cases), x, y, line))
				}
			}
			for _, set := range []rules.Set{{}, rules.Latest()} {
				program := mustCompileUnder(t, set, source.String()+strings.Join(cases, ""))
				got, want := outcomes(t, program), outcomes(t, withoutShortCuts(program))
				for i := range cases {
					if got[i] != want[i] {
						t.Fatalf("semantics %d: got %s, want %s from\n%s", set.Version(), got[i], want[i], cases[i])
					}
				}
			}
		}
	}
}

// outcomes calls each global function of a program.
func outcomes(t *testing.T, p *Program) (all []string) {
	r := newRunner(t, p, 0).run(testBudget)
	for _, fn := range r.m.globals {
		if fn.Kind() == KindFunction {
			r.notes = nil
			if err := r.m.Restart(r.thread, fn); err != nil {
				t.Fatal(err)
			}
			result := r.m.Run(r.thread, testBudget)
			all = append(all, fmt.Sprint(r.notes, result.Err))
		}
	}
	return all
}
