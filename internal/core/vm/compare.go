package vm

import (
	"cmp"
	"math"
	"strings"
)

func (m *Machine) related(r relation, x, y Value) bool {
	if r == relEq || r == relNe {
		return m.equal(x, y, 0) == (r == relEq)
	}
	if x.Kind() == KindSet && y.Kind() == KindSet { // < is "proper subset"
		inner, outer := x, y
		if r == relGt || r == relGe {
			inner, outer = y, x
		}
		return holds(r, cmp.Compare(x.Len(), y.Len())) && !m.setOp(opSub, inner, outer).Truth()
	}
	return holds(r, m.order(x, y, 0))
}

// equal charges by logical size, even if x and y are the same object: which
// short strings share memory is not preserved by a restore.
func (m *Machine) equal(x, y Value, depth int) bool {
	m.charge(fuelProbe)
	if x.isShortString() && y.isShortString() { // as most keys are
		m.charge(int64(x.n&lengthMask) / (4 * bytesPerFuel))
		return x.text() == y.text()
	}
	kind := x.Kind()
	if kind != y.Kind() {
		return x.isScalar() && y.isScalar() && equalScalars(x, y)
	}
	if kind == KindInt {
		return x.n == y.n
	}
	if kind >= KindString {
		m.chargeVisit()
	}
	if x.Len() != y.Len() {
		return false
	}
	switch kind {
	case KindFloat:
		return orderNumbers(x, y) == 0
	case KindString, KindBytes:
		m.charge(int64(x.Len()) / (4 * bytesPerFuel))
		return x.text() == y.text()
	case KindComplex:
		return equalScalars(x, y)
	case KindMatrix:
		return m.equalMatrices(x.matrix(), y.matrix())
	case KindRange:
		a, b := x.span(), y.span()
		return a.count == 0 || a.start == b.start && (a.count == 1 || a.step == b.step)
	case KindStruct:
		return m.sameShape(x.record().shape, y.record().shape) && m.equalElems(x, y, depth)
	case KindList, KindTuple:
		return m.equalElems(x, y, depth)
	case KindDict, KindSet:
		m.charge(int64(len(x.dict().entries)))
		for _, e := range x.dict().entries {
			if e.key.IsAbsent() {
				continue
			}
			i := m.find(y.dict(), e.key, e.hash, deeper(depth))
			if i < 0 || !m.equal(e.value, y.dict().entries[i].value, deeper(depth)) {
				return false
			}
		}
		return true
	case KindInts, KindFloats, KindWords:
		m.charge(int64(x.Len()))
		other := y.array()
		for i, a := range x.array() {
			if b := other[i]; a != b && (kind != KindFloats || (a|b)<<1 != 0) { // 0.0 equals -0.0
				return false
			}
		}
		return true
	}
	return x == y
}

func (m *Machine) sameShape(a, b *Shape) bool {
	m.chargeBytes(int(a.bytes))
	if len(a.names) != len(b.names) {
		return false
	}
	for i, name := range a.names {
		if name != b.names[i] {
			return false
		}
	}
	return true
}

func (m *Machine) equalElems(x, y Value, depth int) bool {
	other := y.seq().elems
	for i, e := range x.seq().elems {
		if !m.equal(e, other[i], deeper(depth)) {
			return false
		}
	}
	return true
}

// order returns -1, 0 or 1.
func (m *Machine) order(x, y Value, depth int) int {
	m.charge(fuelProbe)
	if x.isNumber() && y.isNumber() {
		return orderNumbers(x, y)
	}
	if kind := x.Kind(); kind == y.Kind() {
		switch kind {
		case KindBool:
			return cmp.Compare(x.n, y.n)
		case KindString, KindBytes:
			m.chargeVisit()
			m.charge(int64(min(x.Len(), y.Len())) / (4 * bytesPerFuel))
			return strings.Compare(x.text(), y.text())
		case KindList, KindTuple:
			a, b := x.seq().elems, y.seq().elems
			for i := range min(len(a), len(b)) {
				if !m.equal(a[i], b[i], deeper(depth)) {
					return m.order(a[i], b[i], depth+1)
				}
			}
			return cmp.Compare(len(a), len(b))
		}
	}
	panic(Errorf(CodeType, "cannot order %s and %s", x.Kind(), y.Kind()))
}

// orderNumbers compares exactly. NaN equals itself, and is above all else.
func orderNumbers(x, y Value) int {
	switch {
	case x.isInt() && y.isInt():
		return cmp.Compare(x.int(), y.int())
	case x.isInt():
		return -orderNumbers(y, x)
	case y.isFloat():
		return -cmp.Compare(-x.float(), -y.float()) // Compare puts NaN lowest
	}
	f := x.float()
	switch {
	case fitsInt(f):
		whole := math.Trunc(f)
		return cmp.Or(cmp.Compare(int64(whole), y.int()), cmp.Compare(f, whole))
	case f < 0:
		return -1
	}
	return 1
}

// fitsInt reports whether converting f to an int64 is defined.
func fitsInt(f float64) bool { return f >= -(1<<63) && f < 1<<63 }

// sortedOrder returns the positions of keys in stable sorted order. It is our
// own merge sort because fuel follows the comparisons, and those of the
// standard library may change with its version.
func (m *Machine) sortedOrder(keys []Value, reverse bool) []int32 {
	n := len(keys)
	m.alloc(product(n, 8))
	if order := m.simpleOrder(keys, reverse); order != nil {
		return order
	}
	from, to := make([]int32, n), make([]int32, n)
	for i := range from {
		from[i] = int32(i)
	}
	overtakes := -1
	if reverse {
		overtakes = 1
	}
	for width := 1; width < n; width *= 2 {
		m.chargeEach(n, fuelVisit+missCost(width)/8)
		for lo := 0; lo < n; lo += 2 * width {
			mid, hi := min(lo+width, n), min(lo+2*width, n)
			left, right := lo, mid
			for out := lo; out < hi; out++ {
				m.Pace(fuelVisit)
				if left == mid || right < hi && m.order(keys[from[right]], keys[from[left]], 0) == overtakes {
					to[out] = from[right]
					right++
				} else {
					to[out] = from[left]
					left++
				}
			}
		}
		from, to = to, from
	}
	return from
}
