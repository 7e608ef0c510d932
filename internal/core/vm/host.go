package vm

import (
	"errors"
	"slices"
	"strings"
)

// HostFunc is a function that the host offers to programs.
type HostFunc struct {
	Name string
	// Params lists the parameters, such as "to, value, tag?". A question mark
	// makes one optional. A final "*" accepts more positional arguments
	// (Call.Rest), and "**" more keywords (Call.Keywords).
	Params string
	// Fn returns a value (absent means None), or ErrBlock, or another error,
	// which ends the thread. Use Errorf to give that error a code. Fn may call
	// any method of the Machine but Run, and must not Resume, Restart or Stop
	// the calling thread.
	Fn func(c *Call) (Value, error)
	// Borrows promises that Fn neither keeps nor returns an array that is one of
	// its arguments, except through Call.Pack. The VM can then reuse its memory.
	Borrows bool
}

// Host is an immutable set of host functions, which machines can share. Their
// names hide those of the library.
type Host struct {
	names []string
	funcs map[string]*builtin
}

// NewHost returns the set of the given functions.
func NewHost(funcs ...HostFunc) *Host {
	h := &Host{funcs: make(map[string]*builtin, len(funcs))}
	for _, f := range funcs {
		h.names = append(h.names, f.Name)
		h.funcs[f.Name] = newBuiltin(f.Name, f.Params, func(m *Machine, c *Call) Value {
			v, err := f.Fn(c)
			switch {
			case err == nil:
				return v.or(None)
			case err == ErrBlock || errors.Is(err, ErrBlock): //nolint:errorlint // the comparison spares every step a call
				c.Thread.status = Blocked
				return None
			}
			if coded, ok := errors.AsType[*Error](err); ok {
				raise(coded.Code, "%v", err)
			}
			panic(Errorf(CodeHost, "%s: %v", f.Name, err))
		})
		h.funcs[f.Name].borrows = f.Borrows
	}
	return h
}

// Names returns the names of the functions, for Compile.
func (h *Host) Names() []string { return slices.Clone(h.names) }

// builtin is a function written in Go.
type builtin struct {
	name            string
	params          []string
	required        int
	varargs, kwargs bool
	fn              func(m *Machine, c *Call) Value // nil in a program's stand-in for a host function
	hostIndex       int                             // which of Machine.hostFuncs a stand-in means
	borrows         bool                            // see HostFunc
	wordOp          opcode                          // what it does to two ints, if that is an operator on words
	stepwise        *function                       // runs instead if needsSteps says so
	needsSteps      func(c *Call) bool
}

const maxBuiltinParams = 16

func newBuiltin(name, params string, fn func(m *Machine, c *Call) Value) *builtin {
	b := &builtin{name: name, fn: fn}
	for _, param := range strings.Fields(strings.ReplaceAll(params, ",", " ")) {
		switch {
		case strings.HasPrefix(param, "**"):
			b.kwargs = true
		case strings.HasPrefix(param, "*"):
			b.varargs = true
		default:
			param, optional := strings.CutSuffix(param, "?")
			b.params = append(b.params, param)
			if !optional {
				b.required = len(b.params)
			}
		}
	}
	if len(b.params) > maxBuiltinParams {
		panic("vm: too many parameters for " + name)
	}
	return b
}

// takes reports whether n positional arguments fit the parameters.
func (b *builtin) takes(n int) bool { return n >= b.required && (n <= len(b.params) || b.varargs) }

// Call holds the arguments of a host function. It and its slices are reused as
// soon as the function returns.
type Call struct {
	Machine *Machine
	Thread  *Thread

	callee   *builtin
	receiver Value
	args     []Value    // by parameter, then the rest
	fresh    operandSet // of the call site, less those that the callee has taken
	kwNames  []string
	kwValues []Value
}

// Arg returns the argument for parameter i, whether it was given by position
// or by keyword. An omitted argument is absent.
func (c *Call) Arg(i int) Value {
	if i < len(c.args) {
		return c.args[i]
	}
	return Value{}
}

// Rest returns the positional arguments beyond the named parameters.
func (c *Call) Rest() []Value { return c.args[min(len(c.args), len(c.callee.params)):] }

// Keywords returns the keyword arguments that name no parameter, in call order.
func (c *Call) Keywords() (names []string, values []Value) { return c.kwNames, c.kwValues }

// BadArg returns the error for an argument i that is not what the function
// wants, such as "a string".
func (c *Call) BadArg(i int, want string) *Error {
	name := "an argument"
	if i < len(c.callee.params) {
		name = c.callee.params[i]
	}
	return Errorf(CodeType, "%s: %s must be %s, not %s", c.callee.name, name, want, c.Arg(i).or(None).Kind())
}

func (c *Call) int(i int) int64 {
	v := c.Arg(i)
	if !v.isInt() {
		panic(c.BadArg(i, "an int"))
	}
	return v.int()
}

func (c *Call) intOr(i int, fallback int64) int64 {
	if c.Arg(i).IsAbsent() {
		return fallback
	}
	return c.int(i)
}

func (c *Call) word(i int) uint64 { return uint64(c.int(i)) }

func (c *Call) float(i int) float64 {
	f, ok := c.Arg(i).AsFloat()
	if !ok {
		panic(c.BadArg(i, "a number"))
	}
	return f
}

func (c *Call) floatOr(i int, fallback float64) float64 {
	if c.Arg(i).IsAbsent() {
		return fallback
	}
	return c.float(i)
}

func (c *Call) string(i int) string { return c.typed(i, KindString).text() }

func (c *Call) typed(i int, kind Kind) Value {
	if c.Arg(i).Kind() != kind {
		panic(c.BadArg(i, "of type "+kind.String()))
	}
	return c.Arg(i)
}

// reject raises an error that names the function.
func (c *Call) reject(code Code, format string, args ...any) {
	raise(code, c.callee.name+": "+format, args...)
}
