package vm

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// grammar gives the forms of each type. $I, $F, $S, $B, $L, $D and $T stand
// for an int, float, string, bool, list of ints, dict from strings to ints and
// set of ints; $A for any of them, $n for a small int and $o for a slice bound.
// Lower-case i0, s1 and so on are variables. Forms before "|" hold no others.
var grammar = map[byte][]string{
	'n': {"0", "1", "2", "3", "-1", "-2", "5", "|"},
	'o': {"", "None", "0", "1", "-1", "2", "-3", "100", "-100", "|"},
	'I': {"i0", "i1", "7", "-12", "0", "1000003", "0x7f", "g0", "|",
		"($I + $I)", "($I - $I)", "($I * $n)", "($I // ($I or 3))", "($I % ($I or -5))", "($I & $I)", "($I | $I)", "($I ^ $I)",
		"($I << 3)", "($I >> 2)", "-$I", "~$I", "abs($I)", "len($L)", "len($S)", "len($D)", "len($T)", "int($F)", "int(str($I))",
		"($I if $B else $I)", "($I and $I)", "($I or $I)", "($L + [4])[-1]", "$D.get($S, $I)", "$S.find($S)", "$S.rfind($S)",
		"$S.count($S)", "min($I, $I)", "max($L + [0], key = lambda v: v % 3)", "min([9] + $L, key = lambda v: -v)",
		"helper($I)", "helper($I, b = $I)", "helper($I, $I, $I, $I, k = $I, z = 1)", "helper(*($L + [1]), **{'k': $I})",
		"(lambda v, w = $I: v - w + i0)($I)", "adder($I)($I)", "fib($n)", "wait($I)", "ord(($S + 'a')[0])", "int('-0x1F', 16)",
		"len(range($n, $I % 50, $n or 1))", "range(3, 90, 4)[$n]", "struct(a = $I, b = $S).a", "($L + [1]).index(1)"},
	'F': {"f0", "0.5", "-2.25", "1e3", "1e-7", "3.0", "|",
		"($F + $F)", "($F - $I)", "($I * $F)", "($F / ($F or 2.0))", "($I / ($I or 4))", "($F // 1.5)", "($F % ($F or 1.0))",
		"float($I)", "float(str($F))", "-$F", "abs($F)"},
	'S': {"s0", "s1", "''", "'a'", "'ab ba'", "' x,y,,z '", `'Q"\\\t'`, `'one\ntwo\n'`, "'Hello wOrld 42'", "|",
		"($S + $S)", "($S * $n)", "$S[$o:$o]", "$S[$o:$o:-1]", "$S[$o::2]", "str($A)", "repr($A)", "type($A)",
		"$S.upper()", "$S.lower()", "$S.title()", "$S.capitalize()", "$S.strip()", "$S.lstrip('a ')", "$S.rstrip('z, ')",
		"$S.replace($S, $S)", "$S.replace($S, '-', $n)", "$S.join($S.split())", "str($S.split($S or ',', $n))",
		"str($S.rsplit(',', $n))", "str($S.split(None, $n))", "str($S.partition($S or 'b'))", "str($S.rpartition(','))",
		"str($S.splitlines($B))", "$S.removeprefix($S)", "$S.removesuffix('a')", "('%d %s %r %x%%' % ($I, $A, $S, $I))",
		"('%e %f %g' % ($F, $F, $F))", "'{} {!r} {k}{{}}'.format($A, $A, k = $A)", "'{1}{0}'.format($I, $S)", "chr(65 + $I % 26)",
		"str(list($S.elems()))", "str(range($n, 9))", "str(list(range($n, $I % 20, 3)))", "repr(bytes($S))", "json.encode([$L, $S, $F, None, $B])",
		"str(list(zip($L, $D)))", "str(enumerate($L, $n))", "str($D.items())", "str(sorted($D, reverse = $B))"},
	'B': {"True", "False", "|",
		"($I < $I)", "($I == $I)", "($I >= $F)", "($F != $F)", "($S <= $S)", "($L > $L)", "($A == $A)", "(not $A)", "bool($A)",
		"($B and $B)", "($B or $B)", "($I in $L)", "($S not in $S)", "($S in $D)", "($I in $T)", "($I % 20 in range($n, 12, 3))",
		"$S.startswith($S)", "$S.endswith(('a', $S))", "$S.isalpha()", "$S.isdigit()", "$S.islower()", "$S.isupper()",
		"$S.istitle()", "$S.isspace()", "$S.isalnum()", "any($L)", "all($L)", "(($I, $S) < ($I, $S))", "$T.issubset($L)", "($T < $T)", "($T >= $T)"},
	'L': {"l0", "l1", "[]", "[3, 1, 2]", "|",
		"[$I, $I]", "($L + $L)", "($L * $n)", "$L[$o:$o]", "$L[$o:$o:-2]", "sorted($L)", "sorted($L, key = lambda v: wait(v) % 3, reverse = $B)",
		"reversed($L)", "list(range($n, $I % 9))", "list(range(20)[$o:$o:3])", "[v + $I for v in $L if $B]", "list($T)", "$D.values()",
		"[a * b for a in $L[:3] for b in range(3) if a != b]", "[a - b for a, b in zip($L, $L)]", "list(tuple($L))",
		"[f() for f in [lambda: v for v in $L]]", "json.decode(json.encode($L))", "($L if $B else $L)", "($L or $L)"},
	'D': {"d0", "{}", "{'a': 1, 'b': 2}", "|",
		"{$S: $I}", "{str(v): v for v in $L}", "dict($D, k = $I)", "($D | $D)", "dict($D.items())", "{str(v): v for v in range(20)}"},
	'T': {"t0", "set()", "|", "set($L)", "($T | $T)", "($T & $T)", "($T - $T)", "($T ^ $T)", "$T.union($L)"},
	'A': {"None", "|", "$I", "$F", "$S", "$B", "$L", "$D", "$T", "($I,)", "($A, $A)"},
	// Statements. $X is one, and $Y a block of them.
	'X': {"pass", "note(l0)", "note(d0)", "|",
		"note($A)", "note($I)", "note($S)", "note($B)", "note($L)", "i0 = $I", "i1 += $I", "i0 //= 2", "f0 = $F", "s0 = $S[:30]", "s1 += $S[:3]",
		"l0 = $L[:9]", "l1 = l0", "l0 += $L[:3]", "l0.append($I)", "l1.insert($n, $I)", "l0.extend($L[:2])", "note(l0.pop() if l0 else 0)",
		"d0[$S] = $I", "d0 = $D", "d0 |= dict($D)", "note(d0.pop($S, None))", "note(d0.setdefault($S, $I))", "note(d0.popitem() if d0 else 0)",
		"t0 = $T", "t0.add($I)", "t0.discard($I)", "i0, i1 = i1, $I", "[i0, (s0, i1)] = $I, [$S[:9], $I]", "if l0: l0[-1] += $I",
		"if $B:$Y", "if $A:$Y\nelif not $B or $I > 0 and $B:$Y\nelse:$Y", "for i0 in $L[:4]:$Y", "for s0, i1 in $D.items()[:3]:$Y",
		"for v in range(4):\n  if $B: continue\n  if $B: break\n  note(v)",
		"w = 0\nwhile w < 3 and $B:\n  w += 1\n  note($A)",
		"def inner(x = $I):\n  return x + i1\nnote(inner())",
		"if $I % 9 == 0: return",
		"if $I % 7 == 0: note($Z)",
		"if $I % 4: late = $I\nif $I % 5 == 0: note(late)"},
	// Mostly errors.
	'Z': {"$A + $A", "$A[$n]", "$A < $A", "-$A", "$I // $n", "$D[$S]", "helper()", "helper(1, a = 2)", "len($A)", "{$A: 1}", "$S.index($S)", "|"},
}

const generatedHeader = `
g0 = 41
def helper(a, b = 2, *rest, k = 3, **more):
  return a + 2 * b + len(rest) + k - len(more)
def adder(a):
  return lambda b: a + b
def fib(n):
  return n if n < 2 else fib(n - 1) + fib(n - 2)
def main():
  i0, i1, f0, s0, s1 = 3, -8, 1.5, 'abc', 'b'
  l0, l1, d0, t0 = [5, 0, -1], [2], {'a': 1}, set([1, 2])`

var placeholder = regexp.MustCompile(`\$.`)

type generator struct{ *rand.Rand }

// generateProgram returns a random program that always ends.
func generateProgram(seed uint64) string {
	g := generator{rand.New(rand.NewPCG(seed, 0))}
	return fmt.Sprintf("%s%s\n  note((i0, i1, f0, s0, s1, l0, l1, d0, t0))\n", generatedHeader, g.block(12, 4))
}

func (g generator) block(statements, depth int) string {
	var b strings.Builder
	for range statements {
		b.WriteString("\n" + g.expand('X', depth))
	}
	return strings.ReplaceAll(b.String(), "\n", "\n  ")
}

func (g generator) expand(symbol byte, depth int) string {
	if symbol == 'Y' {
		return g.block(1+g.IntN(3), depth)
	}
	forms, leaves := grammar[symbol], 0
	for forms[leaves] != "|" {
		leaves++
	}
	form := forms[g.IntN(leaves)]
	if more := forms[leaves+1:]; depth > 0 && len(more) > 0 && g.IntN(5) > 0 {
		form = more[g.IntN(len(more))]
	}
	text := placeholder.ReplaceAllStringFunc(form, func(p string) string { return g.expand(p[1], depth-1) })
	if strings.HasPrefix(form, "-") || strings.HasPrefix(form, "~") {
		return "(" + text + ")"
	}
	return text
}
