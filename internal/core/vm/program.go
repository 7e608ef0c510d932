package vm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/linear"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// Program is a compiled source file. It is immutable.
type Program struct {
	rules    rules.Set // those that it was compiled under
	filename string
	globals  []string
	literals []literal
	names    []string
	sites    []callSite
	protos   []*proto // the first is the top level

	// Set by link.
	constants []Value        // one for each literal
	methods   []*methodTable // for each name, nil if no type has such a method
	hostFuncs []*builtin     // stand-ins, which each machine binds by name
	checksum  uint64         // ties a saved machine to its program
}

// literal is a constant before linking. KindModule means anything in the
// library and KindBuiltin a host function, both by name.
type literal struct {
	kind Kind
	bits uint64
	text string
}

// Filename returns the name given to Compile.
func (p *Program) Filename() string { return p.filename }

// Globals returns the names of the global variables.
func (p *Program) Globals() []string { return slices.Clone(p.globals) }

// Defines reports whether the top level assigns the name anywhere.
func (p *Program) Defines(name string) bool { return slices.Contains(p.globals, name) }

func (p *Program) link() error {
	p.constants = make([]Value, len(p.literals))
	for i, l := range p.literals {
		v := &p.constants[i]
		if l.kind == KindComplex && !p.rules.HasLinearAlgebra() {
			return errUnknownConstant(i, l)
		}
		switch l.kind {
		case KindAbsent:
		case KindNone:
			*v = None
		case KindBool:
			*v = Bool(l.bits != 0)
		case KindInt:
			*v = Int(int64(l.bits))
		case KindFloat:
			*v = Float(math.Float64frombits(l.bits))
		case KindComplex:
			*v = complexValue(linear.Complex{Im: math.Float64frombits(l.bits)})
		case KindString, KindBytes:
			*v = constantText(l.kind, l.text, i)
		case KindModule:
			if *v = libraryValue(p.rules, l.text); v.IsAbsent() {
				return fmt.Errorf("the library of this release has no %q", l.text)
			}
		case KindBuiltin:
			standIn := &builtin{name: l.text, hostIndex: len(p.hostFuncs)}
			p.hostFuncs = append(p.hostFuncs, standIn)
			*v = static(KindBuiltin, standIn)
		default:
			return errUnknownConstant(i, l)
		}
	}
	for _, name := range p.names {
		p.methods = append(p.methods, methodsNamed(p.rules, name))
	}
	for i := range p.sites {
		site := &p.sites[i]
		if len(site.operands) == 0 {
			continue
		}
		if site.target < len(p.constants) && p.constants[site.target].Kind() == KindBuiltin {
			site.builtin = p.constants[site.target].builtin()
		}
		if site.target < len(p.methods) {
			site.methods = p.methods[site.target]
		}
	}
	for i, f := range p.protos {
		f.program, f.constants, f.index, f.arity = p, p.constants, i, f.params
		if f.varargs || f.kwargs || f.keywordOnly > 0 {
			f.arity = -1
		}
		p.findPrivate(f)
		f.quick = quicken(f)
	}
	p.checksum = xxhash.Sum64(p.Encode())
	return nil
}

func errUnknownConstant(i int, l literal) error {
	return fmt.Errorf("constant %d has unknown kind %d", i, l.kind)
}

const programMagic = "RPSB"

// Encode returns the program's bytecode. Equal programs give equal bytes.
func (p *Program) Encode() []byte {
	w := &writer{binary.AppendUvarint([]byte(programMagic), uint64(p.rules.Version()))}
	w.String(p.filename)
	writeList(w, p.globals, w.String)
	writeList(w, p.names, w.String)
	writeList(w, p.literals, func(l literal) {
		w.byte(byte(l.kind))
		w.Uint(l.bits)
		w.String(l.text)
	})
	writeList(w, p.sites, func(s callSite) {
		w.size(s.target)
		w.size(s.positional)
		writeList(w, s.names, w.String)
		w.Bool(s.star)
		w.Bool(s.starStar)
		writeList(w, s.operands, func(operand int32) { w.Int(int64(operand)) })
		w.byte(byte(s.fresh))
		w.byte(byte(s.peeked))
	})
	writeList(w, p.protos, func(f *proto) { f.encode(w) })
	return w.buf
}

func (f *proto) encode(w *writer) {
	w.String(f.name)
	writeList(w, f.locals, w.String)
	for _, n := range []int{f.params, f.keywordOnly, f.defaults, f.registers} {
		w.size(n)
	}
	w.Bool(f.varargs)
	w.Bool(f.kwargs)
	writeList(w, f.captures, func(c capture) {
		w.String(c.name)
		w.Int(int64(c.from))
	})
	w.size(len(f.code))
	for i, in := range f.code {
		w.byte(byte(in.op))
		for _, n := range []int32{in.a, in.b, in.c, f.places[i].line, f.places[i].col} {
			w.Int(int64(n))
		}
	}
}

// Rules returns those that the program was compiled under.
func (p *Program) Rules() rules.Set { return p.rules }

// CheckVersion returns an error unless the bytecode was compiled under the rules in force, or earlier ones.
func CheckVersion(bytecode string, inForce rules.Set) error {
	_, err := (&reader{data: bytesIn(bytecode)}).preamble(programMagic, "bytecode", inForce)
	return err
}

// DecodeProgram reads what Encode wrote. It refuses bytecode that could make
// the interpreter step outside its tables, and later semantics versions.
func DecodeProgram(data []byte) (*Program, error) {
	r := &reader{data: data}
	compiledUnder, err := r.preamble(programMagic, "bytecode", rules.Latest())
	if err != nil {
		return nil, err
	}
	p := &Program{rules: compiledUnder, filename: r.String(), globals: readList(r, r.name), names: readList(r, r.name)}
	p.literals = readList(r, func() literal { return literal{Kind(r.byte()), r.Uint(), r.String()} })
	p.sites = readList(r, func() callSite {
		return callSite{
			target: r.upTo(math.MaxInt32), positional: r.upTo(maxParams),
			names: readList(r, r.name), star: r.Bool(), starStar: r.Bool(),
			operands: readList(r, r.int32), fresh: operandSet(r.byte()), peeked: operandSet(r.byte()),
		}
	})
	p.protos = readList(r, func() *proto { return decodeProto(r) })
	err = r.Finish()
	if err == nil {
		err = p.validate()
	}
	if err == nil {
		err = p.link()
	}
	if err != nil {
		return nil, fmt.Errorf("bad bytecode: %w", err)
	}
	return p, nil
}

func decodeProto(r *reader) *proto {
	f := &proto{
		name: r.name(), locals: readList(r, r.name),
		params: r.upTo(maxParams), keywordOnly: r.upTo(maxParams), defaults: r.upTo(maxParams),
		registers: r.upTo(maxRegisters), varargs: r.Bool(), kwargs: r.Bool(),
	}
	f.captures = readList(r, func() capture { return capture{r.name(), r.int32()} })
	f.code = readList(r, func() instruction {
		in := instruction{opcode(r.byte()), r.int32(), r.int32(), r.int32()}
		f.places = append(f.places, place{r.int32(), r.int32()})
		return in
	})
	return f
}

// validate checks every index. The kinds of values are checked as they are used.
func (p *Program) validate() error {
	if len(p.protos) == 0 || len(p.protos[0].captures) > 0 || p.protos[0].params > 0 {
		return errors.New("no valid top level")
	}
	if len(p.literals) > maxLiterals {
		return errors.New("too many constants")
	}
	made := make([]bool, len(p.protos))
	for _, f := range p.protos {
		if f.keywordOnly > f.params || f.defaults != 0 && f.defaults != f.params ||
			f.params+count(f.varargs)+count(f.kwargs) > len(f.locals) || len(f.locals) > f.registers {
			return fmt.Errorf("function %q has inconsistent parameters", f.name)
		}
		if len(f.code) == 0 || f.code[len(f.code)-1].op != opReturn {
			return fmt.Errorf("function %q does not end with a return", f.name)
		}
		if len(f.code) > maxInstructions {
			return fmt.Errorf("function %q is too long", f.name)
		}
		for pc, in := range f.code {
			if !p.validInstruction(f, in, made) {
				return fmt.Errorf("instruction %d of function %q is out of range", pc, f.name)
			}
		}
	}
	return nil
}

func (p *Program) validInstruction(f *proto, in instruction, made []bool) bool {
	if in.op >= opCount || in.op >= opPow && !p.rules.HasLinearAlgebra() {
		return false
	}
	below := func(n int32, limit int) bool { return n >= 0 && int(n) < limit }
	run := func(first int32, n int) bool { return first >= 0 && n >= 0 && int(first)+n <= f.registers }
	for i, n := range [3]int32{in.a, in.b, in.c} {
		ok := true
		switch opTable[in.op][i] {
		case aRegister:
			ok = run(n, 1)
		case aLocal:
			ok = below(n, len(f.locals))
		case aValue:
			ok = run(n, 1) || below(^n, len(p.literals))
		case aPair:
			ok = run(n, 2)
		case aQuad:
			ok = run(n, 4)
		case aRun:
			ok = run(n, int(in.c))
		case aTarget:
			ok = below(n, len(f.code))
		case aGlobal:
			ok = below(n, len(p.globals))
		case aFree:
			ok = below(n, len(f.captures))
		case aName:
			ok = below(n, len(p.names))
		case aProto:
			// Allowing one closure instruction for each function keeps this linear.
			if !below(n, len(p.protos)) || made[n] || !run(in.b, p.protos[n].defaults) {
				return false
			}
			made[n] = true
			for _, c := range p.protos[n].captures {
				ok = ok && (run(c.from, 1) || below(^c.from, len(f.captures)))
			}
		case aSite:
			ok = below(n, len(p.sites)) && run(in.b, 1+p.sites[n].registers()) && p.validOperands(f, &p.sites[n], in.b) &&
				(in.op != opCallConst || p.sites[n].target < len(p.literals)) &&
				(in.op != opCallMethod || p.sites[n].target < len(p.names))
		}
		if !ok {
			return false
		}
	}
	return true
}

// validOperands checks that each operand is a constant, a local, or the register
// that it would have in any call, as a fresh or peeked one must be.
func (p *Program) validOperands(f *proto, site *callSite, base int32) bool {
	n, cleared := len(site.operands), uint(site.fresh|site.peeked)
	if n > 0 && (!site.plain() || n != 1+site.positional || n > maxOperands) || cleared>>n != 0 {
		return false
	}
	for i, operand := range site.operands {
		inPlace := operand >= 0 && int(operand) < len(f.locals) || operand < 0 && int(^operand) < len(p.literals)
		if operand != base+int32(i) && (!inPlace || cleared>>i&1 != 0) {
			return false
		}
	}
	return true
}
