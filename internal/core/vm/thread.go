package vm

// Status says why a thread is not running.
type Status uint8

// The states of a thread. The numbers appear in saved machines.
const (
	Paused  Status = iota // new, resumed or out of fuel: Run continues it
	Blocked               // in a host function, until Resume
	Done                  // its function returned, or it was stopped
	Failed                // it ended with an error
)

// String returns the status in lower case.
func (s Status) String() string { return [...]string{"paused", "blocked", "done", "failed"}[s] }

// Thread is one process: a stack of calls and a random stream.
type Thread struct {
	// stack holds the registers of all frames, and ends with those of the last.
	// Its spare capacity is always zero, so that it need not be saved.
	stack  []Value
	frames []frame
	random uint64
	peak   int32 // the longest that stack has been: the memory paid for
	status Status
	top    bool // it runs the top level
	// first holds frames while it can, which spares a cache miss.
	first [4]frame
}

type frame struct {
	fn   *function
	pc   int32 // the next instruction
	base int32 // where its registers start in the stack
}

func (t *Thread) last() *frame { return &t.frames[len(t.frames)-1] }

// MoveTo moves a thread that is not running, so that a host can keep it within a record of its own. Nothing may use t afterwards.
func (t *Thread) MoveTo(to *Thread) {
	*to = *t
	if len(t.frames) <= len(to.first) {
		to.frames = append(to.first[:0], t.frames...)
	}
}

// Status returns the state of t.
func (t *Thread) Status() Status { return t.status }

// Result is the outcome of Run.
type Result struct {
	Status Status
	Fuel   int64  // charged by this call
	Value  Value  // if Done
	Err    *Error // if Failed
}

// StartTopLevel returns the thread that runs the program's top level. When it
// is Done, the globals are frozen. The seed starts its random stream.
func (m *Machine) StartTopLevel(seed uint64) *Thread {
	p := m.program.protos[0]
	t := &Thread{
		stack:  make([]Value, p.registers),
		frames: []frame{{fn: functionValue(p).function()}},
		random: seed, peak: int32(p.registers), top: true,
	}
	m.used += t.bytes()
	return t
}

// Stream returns the state of the thread's random stream.
func (t *Thread) Stream() uint64 { return t.random }

// Seed starts that stream again.
func (t *Thread) Seed(seed uint64) { t.random = seed }

// Start returns a thread that will call fn. It copies neither fn nor args.
func (m *Machine) Start(seed uint64, fn Value, args ...Value) (*Thread, error) {
	return m.StartWithKeywords(seed, fn, args, Value{})
}

// StartWithKeywords is Start with a dict of keyword arguments, which may be
// None or absent.
func (m *Machine) StartWithKeywords(seed uint64, fn Value, args []Value, keywords Value) (_ *Thread, err error) {
	defer catch(&err)
	m.enter()
	m.alloc(threadBytes)
	t := &Thread{random: seed, status: Done}
	a := arguments{positional: args}
	if !keywords.IsNone() {
		m.addKeywords(&a, keywords)
	}
	m.begin(t, fn, a)
	return t, nil
}

// Restart abandons whatever t was doing and makes it call fn. The thread keeps
// its random stream. After an error it is Done.
func (m *Machine) Restart(t *Thread, fn Value, args ...Value) (err error) {
	defer catch(&err)
	t.Stop()
	m.enter()
	m.begin(t, fn, arguments{positional: args})
	return nil
}

func (m *Machine) begin(t *Thread, fn Value, a arguments) {
	if fn.Kind() != KindFunction {
		raise(CodeType, "a process must start in a def or a lambda, not in a value of type %s", fn.or(None).Kind())
	}
	m.pushBound(t, fn.function(), 0, a)
	t.status = Paused
}

// Stop ends t and frees its stack.
func (t *Thread) Stop() {
	*t = Thread{random: t.random, status: Done}
}

// Resume makes v the result of the host call in which t is blocked. It does
// not copy v, nor run t.
func (m *Machine) Resume(t *Thread, v Value) {
	if t.status != Blocked {
		panic("vm: Resume of a thread that is " + t.status.String())
	}
	t.deliver(v.or(None))
	t.status = Paused
}

// deliver stores the result of the call that the last frame is making.
func (t *Thread) deliver(v Value) {
	f := t.last()
	t.stack[f.base+f.fn.proto.code[f.pc-1].a] = v
}

// Run continues a paused thread until it ends, blocks or has spent the fuel.
// An instruction starts whenever any fuel is left and always finishes, so
// Result.Fuel may exceed fuel. Where the calls of Run are cut changes nothing.
func (m *Machine) Run(t *Thread, fuel int64) (result Result) {
	if t.status != Paused || m.running != nil {
		panic("vm: Run needs a paused thread and an idle machine")
	}
	start := m.fuel
	m.patience = yieldFuel
	m.running, m.call.Machine, m.call.Thread = t, m, t
	defer func() {
		m.running = nil
		if r := recover(); r != nil {
			result.Err = asError(r)
			result.Err.Stack = t.traceback()
			if m.rules.MarksOmittedCalls() {
				result.Err.Omitted, result.Err.OmittedAt = len(t.frames)-len(result.Err.Stack), tracebackEnds
			}
			if t.status = Failed; m.Postmortem {
				result.Err.Postmortem = t.Stack()
			}
			m.fuel += fuelError
			m.forgetCall()
			t.Stop()
			t.status = Failed
		}
		result.Status, result.Fuel = t.status, m.fuel-start
	}()
	if fuel > 0 {
		m.settle()
		result.Value = m.interpret(t, start+min(fuel, 1<<60))
	}
	return result
}
