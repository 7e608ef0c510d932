package vm

// Frame describes one open call of a thread.
type Frame struct {
	Function string
	Pos      Position
	// Locals holds the variables that are set, the function's own first and
	// then those it shares with enclosing functions.
	Locals []Variable
}

// Variable is a name and its value as Value.String shows it.
type Variable struct{ Name, Value string }

// Stack describes the open calls of t, outermost first. It changes nothing.
func (t *Thread) Stack() []Frame { return t.describe(t.status != Paused) }

// Stack is Thread.Stack for a caller that may be inside one of t's host calls.
func (m *Machine) Stack(t *Thread) []Frame { return t.describe(t.status != Paused || t == m.running) }

func (t *Thread) describe(inInstruction bool) []Frame {
	stack := make([]Frame, len(t.frames))
	for i, f := range t.frames {
		p := f.fn.proto
		// The last frame of a paused thread is between two instructions; any
		// other frame is in the middle of the one before.
		stack[i] = f.describe(i < len(t.frames)-1 || inInstruction)
		add := func(name string, v Value) {
			if v.Kind() == kindCell {
				v = v.seq().elems[0]
			}
			if !v.IsAbsent() {
				stack[i].Locals = append(stack[i].Locals, Variable{name, v.String()})
			}
		}
		for j, name := range p.locals {
			if slot := int(f.base) + j; slot < len(t.stack) {
				add(name, t.stack[slot])
			}
		}
		for j, c := range p.captures {
			add(c.name, f.fn.elems[p.defaults+j])
		}
	}
	return stack
}

func (f frame) describe(started bool) Frame {
	p := f.fn.proto
	at := p.places[max(0, int(f.pc)-count(started))]
	return Frame{Function: p.name, Pos: Position{p.program.filename, int(at.line), int(at.col)}}
}

// tracebackEnds is the number of frames kept from each end of a deep stack.
const tracebackEnds = 16

func (t *Thread) traceback() []Frame {
	var stack []Frame
	for i, f := range t.frames {
		if i < tracebackEnds || i >= len(t.frames)-tracebackEnds {
			stack = append(stack, f.describe(true))
		}
	}
	return stack
}
