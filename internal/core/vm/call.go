package vm

import (
	"slices"
	"strings"
)

// arguments are those of one call, before they are bound to parameters. The
// slices may point into the caller's registers.
type arguments struct {
	positional []Value
	names      []string
	values     []Value
}

// callInstruction makes any call: of a builtin, or by pushing the frame of a function.
func (m *Machine) callInstruction(t *Thread, f *frame, in *instruction, regs []Value) {
	program := f.fn.proto.program
	site := &program.sites[in.c]
	m.fuel += fuelCall
	for i, operand := range site.operands {
		v := read(regs, program.constants, operand)
		share(v)
		regs[int(in.b)+i] = v
	}

	var b *builtin
	var receiver Value
	callee := regs[in.b]
	switch in.op {
	case opCallConst:
		callee = program.constants[site.target]
	case opCallMethod:
		if receiver, b = callee, program.methods[site.target].of(callee); b == nil {
			callee = m.mustAttr(receiver, program.names[site.target])
		}
	}

	rest := regs[in.b+1:]
	a := arguments{positional: rest[:site.positional]}
	if !site.plain() {
		m.expand(&a, site, rest[site.positional:])
	}
	base := int(f.base + in.b + 1)

	switch kind := callee.Kind(); {
	case b != nil:
	case kind == KindFunction:
		m.pushBound(t, callee.function(), base, a)
		return
	case kind == KindBuiltin:
		if b = callee.builtin(); b.fn == nil {
			b = m.hostFuncs[b.hostIndex]
		}
	case kind == KindMethod:
		b, receiver = callee.method().builtin, callee.method().elems[0]
		if methodTables[b.name].of(receiver) != b {
			raise(CodeType, "bad saved state: %s has no method %s", receiver.Kind(), b.name)
		}
	default:
		raise(CodeType, "invalid call of non-function (%s)", kind)
	}

	c := &m.call
	c.callee, c.receiver, c.args, c.fresh = b, receiver, a.positional, 0
	if len(a.names) > 0 || !b.takes(len(a.positional)) {
		m.bindBuiltin(c, a)
	}
	if b.stepwise != nil && b.needsSteps(c) {
		m.pushBound(t, b.stepwise, base, a)
	} else {
		m.storeResult(site, &regs[in.a], m.invoke())
	}
	m.forgetCall()
}

// callFunction makes a call if it is one of a function, with no * or ** on either side, and cannot fail to bind.
// The new frame starts at the first argument, so none is copied.
func (m *Machine) callFunction(t *Thread, f *frame, in *instruction, regs []Value) (called bool) {
	site, callee := &f.fn.proto.program.sites[in.c], regs[in.b]
	if !callee.is(KindFunction) || site.star || site.starStar || len(site.operands) > 0 {
		return false
	}
	fn, base := callee.function(), int(f.base+in.b+1)
	p := fn.proto
	if p.arity == site.positional && len(site.names) == 0 {
		m.fuel += fuelCall
		m.push(t, fn, base, site.positional)
		return true
	}
	if p.arity < site.positional || p.arity > maxOperands {
		return false
	}
	var room [maxOperands]Value
	rest, fuel := room[site.positional:p.arity], 2*fuelCall+int64(p.arity)*fuelProbe
	for i, name := range site.names {
		slot := slices.Index(p.locals[site.positional:p.arity], name)
		if slot < 0 || !rest[slot].IsAbsent() {
			return false
		}
		rest[slot], fuel = regs[int(in.b)+1+site.positional+i], fuel+nameFuel(p.arity, name)
	}
	for i := range rest {
		if rest[i].IsAbsent() && p.defaults > 0 {
			rest[i] = fn.elems[site.positional+i]
		}
	}
	if slices.Contains(rest, Value{}) || slices.Contains(regs[in.b+1:][:site.positional], Value{}) {
		return false
	}
	m.fuel += fuel
	m.push(t, fn, base, site.positional)
	for i, v := range rest {
		t.stack[base+site.positional+i].set(v)
	}
	return true
}

// callPlain makes a call if it is one of a builtin with a site's operands, and needs no steps.
func (m *Machine) callPlain(in *instruction, p *proto, regs []Value) (called bool) {
	s, site := m.Scratch, &p.program.sites[in.c]
	c, b := &s.call, site.builtin
	if in.op == opCallMethod {
		if b = nil; site.methods != nil {
			c.receiver = read(regs, p.constants, site.operands[0])
			b = site.methods[c.receiver.Kind()]
		}
	} else if b != nil && b.fn == nil {
		b = m.hostFuncs[b.hostIndex]
	}
	if b == nil || !b.takes(site.positional) {
		return false
	}
	operands := site.operands[1:]
	args := s.operands[:len(operands)]
	for i, operand := range operands {
		args[i].set(read(regs, p.constants, operand))
	}
	c.callee, c.args, c.fresh = b, args, site.fresh
	if b.stepwise != nil && b.needsSteps(c) {
		return false
	}
	m.fuel += fuelCall
	v := b.fn(m, c)
	if site.fresh|site.peeked != 0 {
		m.endLoans(site, regs)
	}
	m.storeResult(site, &regs[in.a], v)
	return true
}

// invoke runs the builtin that m.call describes.
func (m *Machine) invoke() Value { return m.call.callee.fn(m, &m.call) }

// forgetCall leaves m.call without keywords, as the inner loop expects, and
// stops it from keeping garbage alive.
func (m *Machine) forgetCall() {
	c := &m.call
	if c.callee != nil {
		clear(m.bound[:len(c.callee.params)])
	}
	c.args, c.kwNames, c.kwValues = nil, nil, nil
}

// expand adds the named, *args and **kwargs arguments that regs starts with.
func (m *Machine) expand(a *arguments, site *callSite, regs []Value) {
	a.names, a.values, regs = site.names, regs[:len(site.names)], regs[len(site.names):]
	if site.star {
		more := m.elements(regs[0])
		m.alloc(product(len(a.positional)+len(more), valueBytes))
		a.positional, regs = slices.Concat(a.positional, more), regs[1:]
	}
	if site.starStar {
		m.addKeywords(a, regs[0])
	}
}

func (m *Machine) addKeywords(a *arguments, keywords Value) {
	if keywords.Kind() != KindDict {
		raise(CodeType, "argument after ** must be a dict, not %s", keywords.Kind())
	}
	m.alloc(product(len(a.names)+len(keywords.dict().entries), 2*valueBytes))
	explicit := a.names
	a.names, a.values = slices.Clip(a.names), slices.Clip(a.values)
	for key, value := range keywords.Items {
		name, ok := key.AsString()
		if !ok || len(name) > MaxNameBytes {
			raise(CodeType, "keywords must be strings of at most %d bytes, not %s", MaxNameBytes, key)
		}
		if m.findName(explicit, name) >= 0 {
			raise(CodeArgument, "got multiple values for keyword argument %q", name)
		}
		a.names, a.values = append(a.names, name), append(a.values, value)
	}
}

func (m *Machine) findName(names []string, name string) int {
	m.charge(nameFuel(len(names), name))
	return slices.Index(names, name)
}

// nameFuel pays for finding a name among so many.
func nameFuel(among int, name string) int64 { return fuelProbe + product(among, 1+int64(len(name))/16) }

// bind fills slots, one for each of params, from a. The first byPosition
// parameters take positional arguments. It returns the arguments left over.
func (m *Machine) bind(callee string, params []string, byPosition int, slots []Value, a arguments) (extra arguments) {
	clear(slots)
	extra.positional = a.positional[copy(slots[:byPosition], a.positional):]
	for i, name := range a.names {
		switch slot := m.findName(params, name); {
		case slot < 0:
			m.charge(2 * fuelObject)
			extra.names, extra.values = append(extra.names, name), append(extra.values, a.values[i])
		case slots[slot].IsAbsent():
			slots[slot] = a.values[i]
		default:
			raise(CodeArgument, "%s: got multiple values for parameter %q", callee, name)
		}
	}
	return extra
}

// checkBinding refuses missing arguments, and extra ones that have no home.
func checkBinding(callee string, params []string, required []Value, extra arguments, varargs, kwargs bool) {
	takes := func() string {
		if len(params) == 0 {
			return "it has no named parameters"
		}
		return "its parameters are " + strings.Join(params, ", ")
	}
	if len(extra.positional) > 0 && !varargs {
		raise(CodeArgument, "%s: got %d too many positional arguments; %s", callee, len(extra.positional), takes())
	}
	if len(extra.names) > 0 && !kwargs {
		raise(CodeArgument, "%s: unexpected keyword argument %q; %s", callee, extra.names[0], takes())
	}
	if i := slices.Index(required, Value{}); i >= 0 {
		raise(CodeArgument, "%s: missing argument for %s", callee, params[i])
	}
}

func (m *Machine) bindBuiltin(c *Call, a arguments) {
	b := c.callee
	slots := m.bound[:len(b.params)]
	extra := m.bind(b.name, b.params, len(slots), slots, a)
	checkBinding(b.name, b.params, slots[:b.required], extra, b.varargs, b.kwargs)
	if len(extra.positional) == 0 { // or else every parameter was given by position
		c.args = slots
	}
	c.kwNames, c.kwValues = extra.names, extra.values
}

// pushBound is push for any call.
func (m *Machine) pushBound(t *Thread, fn *function, base int, a arguments) {
	p := fn.proto
	m.charge(fuelCall + int64(p.params)*fuelProbe)
	params := p.locals[:p.params]
	m.slots = slices.Grow(m.slots[:0], p.params+2)
	slots := m.slots[:p.params]
	extra := m.bind(p.name, params, p.params-p.keywordOnly, slots, a)
	for i, fallback := range fn.elems[:p.defaults] {
		slots[i] = slots[i].or(fallback)
	}
	checkBinding(p.name, params, slots, extra, p.varargs, p.kwargs)
	if p.varargs {
		slots = append(slots, m.sequenceOf(KindTuple, extra.positional...))
	}
	if p.kwargs {
		kwargs := m.newDict(KindDict)
		m.putKeywords(kwargs.dict(), extra.names, extra.values)
		slots = append(slots, kwargs)
	}
	m.push(t, fn, base, 0)
	copy(t.stack[base:], slots)
	clear(slots)
}

func (m *Machine) putKeywords(d *dict, names []string, values []Value) {
	for i, name := range names {
		m.put(d, copyText(m, KindString, name), values[i])
	}
}

// push starts a frame at base, whose first args registers are already set.
func (m *Machine) push(t *Thread, fn *function, base, args int) {
	if len(t.frames) >= MaxCallDepth {
		raise(CodeDepth, "more than %d nested calls; use a loop", MaxCallDepth)
	}
	top := base + fn.proto.registers
	m.fuel += t.clearingFuel(fn.proto, base)
	if top > int(t.peak) {
		m.alloc(int64(top-int(t.peak))*valueBytes + frameBytes)
		t.peak = int32(top)
	}
	forget(t.stack[base+args:])
	t.resize(top)
	if t.frames == nil {
		t.frames = t.first[:0]
	}
	t.frames = append(t.frames, frame{fn: fn, base: int32(base)})
}

// clearingFuel pays for clearing the registers of a new frame, now and on return.
func (t *Thread) clearingFuel(p *proto, base int) int64 {
	return int64(p.registers+len(t.stack)-base) / 2
}

// forget is clear for a few registers, where that would take longer to call than to run.
func forget(regs []Value) {
	for i := range regs {
		regs[i].set(Value{})
	}
}

// resize sets the length of the stack. What it cuts off must already be zero.
func (t *Thread) resize(n int) {
	if n > cap(t.stack) {
		t.stack = append(make([]Value, 0, n+len(t.stack)/4), t.stack...)
	}
	t.stack = t.stack[:n]
}

// leave returns from the last frame. If that ends the thread, it returns result.
func (m *Machine) leave(t *Thread, result Value) Value {
	last := len(t.frames) - 1
	if last == 0 {
		if t.top {
			m.Freeze()
		}
		t.Stop()
		return result.or(None)
	}
	forget(t.stack[t.frames[last].base:])
	t.frames[last] = frame{}
	t.frames = t.frames[:last]
	caller := &t.frames[last-1]
	t.resize(int(caller.base) + caller.fn.proto.registers)
	t.deliver(result)
	return Value{}
}
