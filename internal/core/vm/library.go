package vm

import (
	"math"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// The library is built once, at start-up, and never changes afterwards.
var (
	// library holds every predeclared value by name, a module's members as
	// "math.sin". Programs cannot see names that start with an underscore.
	library = map[string]Value{"None": None, "True": True, "False": False}
	// methodTables holds the methods by name, and methodNames by receiver.
	methodTables = map[string]*methodTable{}
	methodNames  [kindCount][]string
	// algebraic holds the functions, modules and methods that came with rules.Set.HasLinearAlgebra.
	algebraic = map[string]bool{}
	// prelude is the part of the library that is written in Starlark.
	prelude          *Program
	preludeFunctions []*function // by proto number
)

// libraryValue returns what a name means under some rules, or the absent Value.
func libraryValue(set rules.Set, name string) Value {
	if owner, _, _ := strings.Cut(name, "."); algebraic[owner] && !set.HasLinearAlgebra() || strings.HasPrefix(name, flatPrefix) && !set.FlattensLoops() {
		return Value{}
	}
	return library[name]
}

// methodsNamed returns the methods of that name under some rules, or nil.
func methodsNamed(set rules.Set, name string) *methodTable {
	if !set.HasLinearAlgebra() && algebraic[name] {
		return nil
	}
	return methodTables[name]
}

type methodTable [kindCount]*builtin

func (t *methodTable) of(receiver Value) *builtin {
	if t == nil {
		return nil
	}
	return t[receiver.Kind()]
}

type module struct {
	name    string
	members []string
}

// definition is one row of a table of builtins. See HostFunc for params.
type definition struct {
	name, params string
	fn           func(m *Machine, c *Call) Value
}

func defineFunctions(definitions []definition) {
	for _, d := range definitions {
		defineAs(d.name, d)
	}
}

func defineAs(name string, d definition) {
	library[name] = static(KindBuiltin, newBuiltin(d.name, d.params, d.fn))
}

func defineModule(name string, definitions []definition) *module {
	mod := &module{name: name}
	library[name] = static(KindModule, mod)
	for _, d := range definitions {
		mod.define(d.name, static(KindBuiltin, newBuiltin(name+"."+d.name, d.params, d.fn)))
	}
	return mod
}

func (mod *module) define(name string, v Value) {
	mod.members = append(mod.members, name)
	slices.Sort(mod.members)
	library[mod.name+"."+name] = v
}

func defineMethods(definitions []definition, receivers ...Kind) {
	for _, d := range definitions {
		if methodTables[d.name] == nil {
			methodTables[d.name] = new(methodTable)
		}
		for _, kind := range receivers {
			methodTables[d.name][kind] = newBuiltin(d.name, d.params, d.fn)
			methodNames[kind] = append(methodNames[kind], d.name)
			slices.Sort(methodNames[kind])
		}
	}
}

// A builtin that called back into Starlark could not be paused or saved, so
// the forms that take a key function are written in Starlark, as is a long mix.
// Saved threads refer to this code: changing it changes the semantics version.
const preludeSource = `
def sorted(iterable, key, reverse = False):
    items = list(iterable)
    return _sorted_by(items, [key(item) for item in items], reverse)

def min(*args, key):
    items = _candidates(*args)
    return _min_by(items, [key(item) for item in items])

def max(*args, key):
    items = _candidates(*args)
    return _max_by(items, [key(item) for item in items])

def mix(x, rounds):
    for _ in range(rounds // _MIX_SLICE):
        x = _mix(x, _MIX_SLICE)
    return _mix(x, rounds % _MIX_SLICE)
`

// hasKey reports whether a call of sorted, min or max has a key function.
func hasKey(c *Call) bool {
	if c.callee.kwargs {
		i := slices.Index(c.kwNames, "key")
		return i >= 0 && !c.kwValues[i].IsNone()
	}
	return !c.Arg(1).IsNone()
}

// arrayMakers return no array but a new one, and keep none of their arguments.
var arrayMakers = []string{"ints", "floats", "words", "mix", "word.counter", "word.stream"}

// describeBuiltins adds what the interpreter's short cuts need to know.
func describeBuiltins() {
	for _, name := range append([]string{"len"}, arrayMakers...) {
		library[name].builtin().borrows = true
	}
	for _, d := range arrayMethods() {
		for kind := KindInts; kind <= KindWords; kind++ {
			methodTables[d.name][kind].borrows = true
		}
	}
	for _, w := range wordOps {
		library["word."+w.name].builtin().wordOp = w.op
	}
}

func init() {
	defineFunctions(universalFunctions())
	defineFunctions(arrayFunctions())
	defineMethods(stringMethods(), KindString)
	defineMethods(bytesMethods(), KindBytes)
	defineMethods(listMethods(), KindList)
	defineMethods(dictMethods(), KindDict)
	defineMethods(setMethods(), KindSet)
	defineMethods(arrayMethods(), KindInts, KindFloats, KindWords)
	defineModule("json", jsonFunctions())
	defineModule("random", randomFunctions())
	defineModule("word", wordFunctions())
	maths := defineModule("math", mathFunctions())
	maths.define("pi", Float(math.Pi))
	maths.define("tau", Float(2*math.Pi))
	maths.define("e", Float(math.E))
	maths.define("inf", Float(math.Inf(1)))
	maths.define("nan", Float(math.NaN()))
	library["_MIX_SLICE"] = Int(mixSlice)
	defineAlgebra()
	defineFlatLoops()
	describeBuiltins()
	loadPrelude()
}

func defineAlgebra() {
	functions := append(complexFunctions(), definition{"matrix", "rows", builtinMatrix})
	defineFunctions(functions)
	defineMethods(scalarMethods(), KindInt, KindFloat, KindComplex)
	defineMethods(matrixMethods(), KindMatrix)
	for _, d := range slices.Concat(functions, matrixMethods()) {
		algebraic[d.name] = true
	}
	for _, mod := range []*module{
		defineModule("cmath", cmathFunctions()), defineModule("linalg", linalgFunctions()), defineModule("statistics", statisticsFunctions()),
	} {
		algebraic[mod.name] = true
	}
}

func loadPrelude() {
	var err error
	prelude, err = compile(rules.Set{}, "<builtin>", []byte(preludeSource),
		func(string) bool { return false }, func(name string) bool { return !library[name].IsAbsent() })
	if err != nil {
		panic(err)
	}
	m := scratchMachine()
	m.program, m.globals = prelude, make([]Value, len(prelude.globals))
	if result := m.Run(m.StartTopLevel(0), MaxOpFuel); result.Status != Done {
		panic(result.Err)
	}
	preludeFunctions = make([]*function, len(prelude.protos))
	for i, name := range prelude.globals {
		fn := m.globals[i].function()
		preludeFunctions[fn.proto.index] = fn
		b := library[name].builtin()
		b.stepwise, b.needsSteps = fn, hasKey
	}
	library["mix"].builtin().needsSteps = isLongMix
}

func fieldCost(r *record, name string) int64 {
	return int64(min(len(r.elems), 32) * (2 + len(name)/16))
}

// attr returns v.name, or the absent Value.
func (m *Machine) attr(v Value, name string) Value {
	switch v.Kind() {
	case KindStruct:
		m.charge(fieldCost(v.record(), name))
		return v.Field(name)
	case KindModule:
		m.charge(2*fuelObject + int64(len(name)))
		return library[v.module().name+"."+name]
	}
	m.charge(fuelObject + int64(len(name))/bytesPerFuel)
	if b := methodsNamed(m.rules, name).of(v); b != nil {
		m.alloc(objectBytes + valueBytes)
		return sealed(methodValue(b, v))
	}
	if m.rules.HasLinearAlgebra() {
		return m.algebraAttr(v, name)
	}
	return Value{}
}

func (m *Machine) mustAttr(v Value, name string) Value {
	found := m.attr(v, name)
	if found.IsAbsent() {
		names := m.attrNames(v)
		raise(CodeAttribute, "%s has no .%s field or method; it has %v", v.Kind(), abbreviate(name, MaxNameBytes), names[:min(len(names), 40)])
	}
	return found
}

func (m *Machine) attrNames(v Value) []string {
	switch v.Kind() {
	case KindStruct:
		return v.record().shape.names
	case KindModule:
		return v.module().members
	case KindBuiltin:
		if b := v.builtin(); m.rules.TimesCommands() {
			if b.fn == nil {
				b = m.hostFuncs[b.hostIndex]
			}
			return b.params
		}
	case KindMatrix:
		return slices.Sorted(slices.Values(slices.Concat(matrixFields, methodNames[KindMatrix])))
	case KindInt, KindFloat, KindComplex:
		if !m.rules.HasLinearAlgebra() {
			return nil
		}
		return slices.Concat(methodNames[v.Kind()], []string{"imag", "real"})
	}
	return methodNames[v.Kind()]
}
