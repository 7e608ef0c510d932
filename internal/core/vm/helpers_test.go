package vm

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// testHost offers wait(x), which blocks and is then resumed with x; post(x),
// which sends x to its caller as the field "value" of a message; and
// note(x), which records repr(x).
var testHost = NewHost(
	HostFunc{Name: "wait", Params: "x?", Fn: func(c *Call) (Value, error) {
		c.Machine.Owner.(*runner).answer = c.Arg(0)
		return None, ErrBlock
	}},
	HostFunc{Name: "post", Params: "x", Borrows: true, Fn: func(c *Call) (Value, error) {
		message, err := c.Pack(0)
		r := c.Machine.Owner.(*runner)
		r.answer, r.posted = message.Value, true
		return None, cmp.Or(err, ErrBlock)
	}},
	HostFunc{Name: "note", Params: "x", Fn: func(c *Call) (Value, error) {
		text, err := c.Machine.Str(c.Machine.List(c.Arg(0)))
		if err != nil {
			return None, err
		}
		r := c.Machine.Owner.(*runner)
		r.notes = append(r.notes, text[1:len(text)-1])
		return None, nil
	}},
	HostFunc{Name: "pack", Params: "x", Fn: func(c *Call) (Value, error) {
		message, err := c.Machine.Pack(c.Arg(0))
		return message.Value, err
	}},
	HostFunc{Name: "copy", Params: "x", Fn: func(c *Call) (Value, error) { return c.Machine.Copy(c.Arg(0)) }},
)

var postShape = NewShape("value")

// runner is a small host. It runs the top level and then main, if there is one.
type runner struct {
	t      testing.TB
	m      *Machine
	limit  int64
	thread *Thread
	answer Value
	posted bool
	inMain bool
	notes  []string
	err    *Error
}

func mustCompile(t testing.TB, source string) *Program {
	t.Helper()
	return mustCompileUnder(t, rules.Latest(), source)
}

func mustCompileUnder(t testing.TB, set rules.Set, source string) *Program {
	t.Helper()
	p, err := Compile(set, "test.star", []byte(source), testHost.Names())
	if err != nil {
		t.Fatalf("%v\n%s", err, source)
	}
	return p
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRunner(t testing.TB, p *Program, limit int64) *runner {
	r := &runner{t: t, limit: limit}
	r.m = must(NewMachine(p, r.config()))
	r.thread = r.m.StartTopLevel(1)
	return r
}

func (r *runner) config() Config {
	return Config{Host: testHost, MemoryLimit: r.limit, Owner: r, Roots: func(c *Census) {
		c.Thread(r.thread)
		c.Value(r.answer)
	}}
}

// step spends about the given fuel, and reports whether there is more to do.
func (r *runner) step(fuel int64) bool {
	if r.thread.Status() == Blocked {
		if r.posted {
			r.m.ResumeWithStruct(r.thread, postShape, r.answer)
		} else {
			r.m.Resume(r.thread, r.answer)
		}
		r.answer, r.posted = Value{}, false
	}
	result := r.m.Run(r.thread, fuel)
	r.err = result.Err
	if main := r.m.Global("main"); result.Status == Done && !r.inMain && !main.IsAbsent() {
		r.inMain = true
		if err := r.m.Restart(r.thread, main); err != nil {
			r.err = err.(*Error) //nolint:errorlint // Restart returns nothing else
		}
	}
	return r.thread.Status() < Done
}

// run continues until the program ends or the machine has been charged budget.
func (r *runner) run(budget int64) *runner {
	for r.m.Fuel() < budget && r.step(budget-r.m.Fuel()) {
	}
	return r
}

func (r *runner) save() []byte {
	e := r.m.NewEncoder(nil)
	e.Thread(r.thread)
	e.Value(r.answer)
	return e.Finish()
}

func (r *runner) restore(p *Program, saved []byte) error {
	return r.restoreFrom(p, reader{data: saved})
}

func (r *runner) restoreFrom(p *Program, from reader) error {
	d, err := newDecoder(p, r.config(), from)
	if err != nil {
		return err
	}
	r.m, r.thread, r.answer = d.Machine(), d.Thread(), d.Value()
	return d.Finish()
}

// reload replaces the machine with a restored copy of itself.
func (r *runner) reload() {
	r.t.Helper()
	saved := r.save()
	if err := r.restore(r.m.Program(), saved); err != nil {
		r.t.Fatal(err)
	}
	if !bytes.Equal(r.save(), saved) {
		r.t.Fatal("a restored machine saves differently")
	}
}

const testBudget = 2_000_000_000

func runSource(t testing.TB, source string) *runner {
	t.Helper()
	return newRunner(t, mustCompile(t, source), 0).run(testBudget)
}
