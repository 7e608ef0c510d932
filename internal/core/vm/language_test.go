package vm

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

const sameSource = `def same(got, want): return repr(got) == repr(want) and got == want or fail("got", repr(got), "want", repr(want))`

// languagePrograms returns the programs of language.star, padded so that they
// keep their line numbers.
func languagePrograms(t testing.TB) []string { return programsIn(t, "testdata/language.star") }

// laterPrograms returns those that need semantics 2.
func laterPrograms(t testing.TB) []string { return programsIn(t, "testdata/semantics2.star") }

func programsIn(t testing.TB, file string) (programs []string) {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	line := 0
	for chunk := range strings.SplitSeq(strings.ReplaceAll(string(text), "\r\n", "\n"), "---\n") {
		programs = append(programs, sameSource+strings.Repeat("\n", line)+chunk)
		line += 1 + strings.Count(chunk, "\n")
	}
	return programs
}

var expectation = regexp.MustCompile(`(?m)^[^#\n]+### (\w+): (.*)`)

func TestLanguage(t *testing.T) {
	checkPrograms(t, rules.Set{}, languagePrograms(t))
	checkPrograms(t, rules.Latest(), append(languagePrograms(t), laterPrograms(t)...))
	checkPrograms(t, rules.Latest(), programsIn(t, "testdata/semantics3.star"))
}

func checkPrograms(t *testing.T, set rules.Set, sources []string) {
	for _, source := range sources {
		r := newRunner(t, mustCompileUnder(t, set, source), 0).run(testBudget)
		at := expectation.FindStringSubmatchIndex(source)
		if at == nil {
			if r.err != nil {
				t.Error(r.err.Traceback())
			}
			continue
		}
		line, code, text := 1+strings.Count(source[:at[0]], "\n"), Code(source[at[2]:at[3]]), source[at[4]:at[5]]
		switch {
		case r.err == nil:
			t.Errorf("line %d did not fail", line)
		case r.err.Code != code || !strings.Contains(r.err.Message, text) || r.err.Stack[len(r.err.Stack)-1].Pos.Line != line:
			t.Errorf("line %d should fail with %s: %s\n%s", line, code, text, r.err.Traceback())
		}
	}
}

func TestCompileErrors(t *testing.T) {
	const many = MaxSourceBytes/8 - 10
	for _, c := range []struct{ source, want string }{
		{"x = (1,\n", "job.star:2:1: got end of file"},
		{"total = 1\nprint(totl)", "job.star:2:1: undefined: print"},
		{"total = 1\nx = totl", "job.star:2:5: undefined: totl (did you mean total?)"},
		{"x = _sorted_by", "job.star:1:5: undefined: _sorted_by"},
		{"x = math.sine", "job.star:1:9: module math has no .sine"},
		{"load('a', 'b')", "job.star:1:1: load is not supported"},
		{"x = 9223372036854775808", "job.star:1:5: the integer does not fit"},
		{"x = 0x10000000000000000", "job.star:1:5: the integer does not fit"},
		{"x = {}\nx.a += 1", "job.star:2:2: cannot assign to .a"},
		{"x = 1\nθ = 2 \x00\ny = 3", "job.star:2:7: the source has a NUL byte"},
		{"if 1:\n    x = 1\n\tx = 2", "job.star:3:2: this line's indentation mixes tabs and spaces"},
		{"if 1:\r\tx = 1\r        x = 2", "job.star:3:9: this line's indentation mixes"},
		{"if 1:\n\tif 1:\n\t\tpass\n        x = 2", "job.star:4:9: this line's indentation mixes"},
		{"x = f'é{1}{y}'", "job.star:1:12: undefined: y"},
		{"x = f'{1, 2}'", "job.star:1:7: a field of an f-string is one expression"},
		{"x = f'{}'", "one expression"},
		{"x = f'{len)(1}'", "one expression"},
		{"x = f'{1:{2}}'", "job.star:1:10: a format cannot hold a field"},
		{"x = (f'a{1}'\n  f'b')", "job.star:2:3: strings that stand side by side are not joined; write +"},
		{"x = 'a' r'b'", "write + between them"},
		{"x = f'{1:#x}'", `as in f"0x{n:x}"`},
		{"x = f'{1:>9_d}'", `.replace(",", "_")`},
		{"x = f'{1:=+6}'", "pad after the sign with zeros"},
		{"x = f'{1!a}'", "!r or !s"},
		{"x = {**{}, 1: 2}", "join dicts with a | b"},
		{"x = [*[], 1]", "join lists with"},
		{"x = sum(i for i in [])", "write a list"},
		{"import numpy", "there is no import"},
		{"from math import pi", "there is no import"},
		{"x = 1 is None", "write == None"},
		{"x = f'}'", "write }}"},
		{"x = f'a\ny = 1", "job.star:1:5: this f-string is not closed"},
		{"x = 'a\ny = '''\n\t \n \t'''", "job.star:1:5: unexpected newline in string"},
		{"x = " + strings.Repeat("f'{", many), "nested more than 20 deep"},
		{"1" + strings.Repeat("**1", many), "nested more than 500 deep"},
		{"break", "job.star:1:1: break not in a loop"},
		{"\xff\xfex\x00", "job.star:1:1: the source is UTF-16"},
		{strings.Repeat("#", MaxSourceBytes+1), "the limit is 1048576"},
		{strings.Repeat("x", 256) + " = 1", "a name has 256 bytes"},
		{"1" + strings.Repeat("+1", many), "nested more than 500 deep"},
		{"len" + strings.Repeat("().a[0]", many), "nested more than 500 deep"},
		{"if 1:0\n" + strings.Repeat("elif 1:0\n", many/2), "nested more than 500 deep"},
		{strings.Repeat("(", many), "excessive nesting"},
		{strings.Repeat("-", many) + "1", "excessive nesting"},
		{strings.Repeat("lambda: ", 21) + "1", "nested more than 20 deep"},
		{"[1 " + strings.Repeat("for x in [] ", 501) + "]", "more than 500 clauses"},
		{strings.Repeat("a,", 70_000) + "a = []", "more than 65536 variables"},
	} {
		_, err := Compile(rules.Latest(), "job.star", []byte(c.source), nil)
		if problem, ok := errors.AsType[*CompileError](err); !ok || !strings.Contains(problem.Error(), c.want) {
			t.Errorf("%.40q: got %v, want %s", c.source, err, c.want)
		}
	}
}

func TestTabsThatChangeNoMeaningAreAccepted(t *testing.T) {
	r := runSource(t, "if 1:\n\tx = [1,\n  2]\n  # note\n \n\ty = '''\n  a''' + \\\n  'b'\n\tif 0:\n\t  note(0)\nif 1:\n  note(y)")
	if !slices.Equal(r.notes, []string{`"\n  ab"`}) {
		t.Errorf("got %q", r.notes)
	}
}

func TestSemantics1HasNothingLater(t *testing.T) {
	for source, want := range map[string]string{
		"x = 2 ** 3":    "job.star:1:7: x ** y needs semantics 2, which this cluster has yet to put in force; until then, write math.pow(x, y)",
		"x = [1] @ [1]": "needs semantics 2", "x = 1j": "needs semantics 2", "x = linalg.det": "undefined: linalg", "x = pow": "undefined: pow",
	} {
		if _, err := Compile(rules.Set{}, "job.star", []byte(source), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", source, err, want)
		}
	}
	old := newRunner(t, mustCompileUnder(t, rules.Set{}, `note(f"{dir(1.0)} {hasattr(1, 'real')} {hasattr(1, 'conjugate')}")`), 0).run(testBudget)
	if !slices.Equal(old.notes, []string{`"[] False False"`}) {
		t.Errorf("got %q, %s", old.notes, outcome(old))
	}
	later := runSource(t, "x = [1j]")
	if _, err := old.m.DecodeValue(must(later.m.AppendValue(nil, later.m.Global("x")))); codeOf(err) != CodeValue {
		t.Errorf("a complex number was decoded: %v", err)
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const clean = "größe = '''a\nb''' + \\\n  'c'\nif größe:\n\tnote(größe)\n"
	saved := "\uFEFF" + strings.ReplaceAll(clean, "\n", "\r\n")
	if !slices.Equal(mustCompile(t, saved).Encode(), mustCompile(t, clean).Encode()) {
		t.Error("a byte-order mark and CRLF changed the bytecode")
	}
	if got := runSource(t, saved).notes; !slices.Equal(got, []string{`"a\nbc"`}) {
		t.Errorf("got %q", got)
	}
	if r := runSource(t, ""); r.thread.Status() != Done {
		t.Error("an empty file did not run")
	}
}
