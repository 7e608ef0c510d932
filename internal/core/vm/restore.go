package vm

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/reprise-grid/reprise/internal/core/stored"
)

// Decoder restores what an Encoder saved. After its first error its methods
// return zero values, so it is enough to check Finish. Damaged data can give a
// wrong machine but not an unsafe one; detecting damage is for a checksum.
type Decoder struct {
	reader
	m        *Machine
	objects  []Value
	pending  []Value
	promised int // elements allocated but not yet read
	shapes   []*Shape
}

// NewDecoder restores a machine's globals and accounts. The program and the
// memory limit must be those that it was saved with.
func NewDecoder(program *Program, config Config, data stored.Bytes) (*Decoder, error) {
	return newDecoder(program, config, newReader(data, windowBytes))
}

func newDecoder(program *Program, config Config, from reader) (*Decoder, error) {
	m, err := NewMachine(program, config)
	if err != nil {
		return nil, err
	}
	d := &Decoder{reader: from, m: m}
	if _, err := d.preamble(stateMagic, "saved machine", program.rules); err != nil {
		return nil, cmp.Or(d.err, err)
	}
	if d.word() != program.checksum {
		return nil, cmp.Or(d.err, fmt.Errorf("the saved machine belongs to another program than %s", program.filename))
	}
	m.frozen, m.fuel, m.used, m.threshold = d.Bool(), d.Int(), d.Int(), d.Int()
	if m.fuel < 0 || m.fuel > 1<<62 || m.used < 0 || m.used > 1<<62 || m.threshold < m.limit || m.threshold > (2+maxExcusedLimits)*m.limit {
		d.fail(errors.New("its accounts do not fit the memory limit"))
	}
	for i := range m.globals {
		m.globals[i] = d.Value()
	}
	if d.err != nil {
		return nil, fmt.Errorf("bad saved machine: %w", d.err)
	}
	return d, nil
}

// Machine returns the machine. Do not use it before Finish has succeeded.
func (d *Decoder) Machine() *Machine { return d.m }

// Thread reads a thread, which is nil if nil was written. After an error it
// returns a thread that is Done.
func (d *Decoder) Thread() *Thread {
	if !d.Bool() && d.err == nil {
		return nil
	}
	t := &Thread{status: Status(d.upTo(int(Failed))), top: d.Bool(), random: d.word(), peak: int32(d.upTo(math.MaxInt32))}
	t.frames = append(t.first[:0], make([]frame, d.upTo(min(MaxCallDepth, d.left())))...)
	if (len(t.frames) == 0) != (t.status >= Done) {
		d.fail(errTruncated)
	}
	base, top := 0, 0
	for i := 0; i < len(t.frames) && d.err == nil; i++ {
		fn := d.frameFunction()
		if fn == nil {
			d.fail(errTruncated)
			break
		}
		code := fn.proto.code
		pc := d.upTo(len(code) - 1)
		t.frames[i] = frame{fn, int32(pc), int32(base)}
		top = base + fn.proto.registers
		if calling := i < len(t.frames)-1 || t.status == Blocked; !calling {
			break
		}
		if pc == 0 || !code[pc-1].op.isCall() {
			d.fail(errTruncated)
			break
		}
		base += int(code[pc-1].b) + 1
	}
	if top > int(t.peak) || top > d.left() {
		d.fail(errTruncated)
	}
	if d.err != nil {
		return &Thread{status: Done}
	}
	t.stack = make([]Value, top)
	for i := range t.stack {
		t.stack[i] = d.Value()
	}
	return t
}

func (d *Decoder) frameFunction() *function {
	if d.Bool() {
		return preludeFunctions[d.upTo(len(preludeFunctions)-1)]
	}
	if v := d.Value(); v.Kind() == KindFunction {
		return v.function()
	}
	return nil
}

// Value reads a value.
func (d *Decoder) Value() Value {
	v := d.head()
	for i := 0; i < len(d.pending) && d.err == nil; i++ {
		d.contents(d.pending[i])
	}
	d.pending, d.promised = d.pending[:0], 0
	if d.err != nil {
		return Value{}
	}
	return v
}

// pick reads a position in list.
func pick[T any](r *reader, list []T) (item T) {
	if i := r.Uint(); i < uint64(len(list)) {
		return list[i]
	}
	r.fail(errTruncated)
	return item
}

// promise accounts for n elements that must follow, at a byte or more each.
func (d *Decoder) promise(n int) int {
	if d.promised += n; d.promised > d.left() {
		d.fail(errTruncated)
		return 0
	}
	return n
}

func (d *Decoder) head() Value {
	tag := d.byte()
	switch tag {
	case savedReference:
		return pick(&d.reader, d.objects)
	case savedConstant:
		return pick(&d.reader, d.m.program.constants)
	case savedHostFunc:
		return static(KindBuiltin, pick(&d.reader, d.m.program.hostFuncs))
	}
	kind := Kind(tag &^ (savedFrozen | savedSole))
	v := d.emptyObject(kind)
	if d.err != nil {
		return Value{}
	}
	if h := v.header(); h != nil {
		if tag&savedFrozen != 0 {
			*h |= frozenBit
		}
		if tag&savedSole != 0 {
			*h |= soleBit
		}
		d.objects = append(d.objects, v)
		if kind.hasElems() || kind == KindDict || kind == KindSet {
			d.pending = append(d.pending, v)
		}
	}
	return v
}

// emptyObject reads a value, but for the values that it holds.
func (d *Decoder) emptyObject(kind Kind) Value {
	switch kind {
	case KindAbsent:
		return Value{}
	case KindNone, KindBool, KindInt, KindFloat, KindRange, KindComplex:
		return d.scalar(kind)
	case KindMatrix:
		return d.matrix(func(int, int) {})
	case KindString, KindBytes:
		return textValue(kind, d.String())
	case KindInts, KindFloats, KindWords:
		return d.array(kind)
	case KindBuiltin, KindModule:
		if v := library[d.name()]; v.Kind() == kind {
			return v
		}
	case KindList, KindTuple:
		return sequenceValue(kind, d.promise(d.Count()))
	case kindCell:
		return sequenceValue(kind, d.promise(1))
	case KindDict, KindSet:
		return object(kind, &dict{entries: make([]entry, d.promise(d.Count())), version: uint32(d.Uint())})
	case KindStruct:
		number := d.upTo(len(d.shapes))
		if number == len(d.shapes) {
			d.shapes = append(d.shapes, d.shape())
		}
		d.promise(len(d.shapes[number].names))
		return recordValue(d.shapes[number])
	case KindFunction:
		if p := pick(&d.reader, d.m.program.protos); p != nil {
			d.promise(p.defaults + len(p.captures))
			return functionValue(p)
		}
	case KindMethod:
		if table, receiver := methodTables[d.name()], Kind(d.byte()); table != nil && receiver < kindCount && table[receiver] != nil {
			d.promise(1)
			return methodValue(table[receiver], Value{})
		}
	}
	d.fail(errTruncated)
	return Value{}
}

func (d *Decoder) contents(v Value) {
	if v.Kind().hasElems() {
		for i := range v.seq().elems {
			d.promised--
			v.seq().elems[i] = d.head()
		}
		return
	}
	table := v.dict()
	for i := range table.entries {
		d.promised--
		if key := d.head(); !key.IsAbsent() {
			table.entries[i] = entry{key, d.head(), uint32(d.Uint())}
			table.live++
		}
	}
	table.skipDeleted()
	var probes int
	if table.index, probes = buildIndex(table.entries); probes < 0 {
		d.fail(errCollisions())
	}
}
