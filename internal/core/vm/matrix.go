package vm

import (
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/linear"
)

// matrix is immutable. The imaginary parts of one that is not complex are zero.
type matrix struct {
	header
	linear.Matrix
	isComplex bool
}

// fuelTerm pays for one product and sum in a matrix.
const fuelTerm = 3

func (v Value) matrix() *matrix { return (*matrix)(v.p) }

func matrixBytes(rows, cols int) int64 {
	return objectBytes + product(rows, product(cols, complexBytes))
}

// allocMatrix pays for a matrix that is about to be made, and for that many terms in each element.
func (m *Machine) allocMatrix(rows, cols, terms int) {
	m.alloc(matrixBytes(rows, cols))
	m.chargeEach(rows*cols, product(terms, fuelTerm))
}

// matrixValue takes over a matrix that has been paid for.
func matrixValue(a linear.Matrix, isComplex bool) Value {
	for i, z := range a.Data {
		if a.Data[i] = canonical(z); !isComplex {
			a.Data[i].Im = 0
		}
	}
	return object(KindMatrix, &matrix{frozenBit, a, isComplex})
}

// factor is a matrix or a vector, as an operand. A vector is one column.
type factor struct {
	*matrix
	isVector bool
}

// toFactor reads a matrix, a sequence of rows, or a sequence of numbers.
func (m *Machine) toFactor(v Value) factor {
	if v.is(KindMatrix) {
		return factor{matrix: v.matrix()}
	}
	isRow := func(v Value) bool { return v.isSequence() || v.is(KindInts) || v.is(KindFloats) || v.is(KindRange) }
	if !isRow(v) || v.Len() == 0 {
		raise(CodeType, "want a matrix, a list of rows or a list of numbers, not %s", v)
	}
	first := m.elementAt(v, 0)
	f, cols := factor{new(matrix), !isRow(first)}, 1
	if !f.isVector {
		cols = max(1, first.Len())
	}
	m.allocMatrix(v.Len(), cols, 2)
	f.Matrix = linear.Zeros(v.Len(), cols)
	for i := range f.Rows {
		row := m.elementAt(v, i)
		if !f.isVector && (!isRow(row) || row.Len() != cols) {
			raise(CodeValue, "row %d of the matrix should have %d numbers, but is %s", i, cols, row)
		}
		for j := range cols {
			e := row
			if !f.isVector {
				e = m.elementAt(row, j)
			}
			if !e.isScalar() {
				raise(CodeType, "a matrix or vector holds numbers, not %s", e)
			}
			f.Row(i)[j], f.isComplex = e.scalar(), f.isComplex || !e.isNumber()
		}
	}
	return f
}

// vectorValue returns floats, or a list of complex numbers.
func (m *Machine) vectorValue(elems []linear.Complex, isComplex bool) Value {
	if isComplex {
		return m.rowList(elems, true)
	}
	v := m.newArray(KindFloats, len(elems))
	for i, z := range elems {
		v.array()[i] = Float(z.Re).n
	}
	return v
}

func (m *Machine) rowList(elems []linear.Complex, isComplex bool) Value {
	v := m.newSequence(KindList, len(elems))
	for i, z := range elems {
		v.seq().elems[i] = m.newScalar(z, isComplex)
	}
	return v
}

func (m *Machine) rowsOf(a *matrix) Value {
	v := m.newSequence(KindList, a.Rows)
	for i := range a.Rows {
		v.seq().elems[i] = m.rowList(a.Row(i), a.isComplex)
	}
	return v
}

// resultValue returns a matrix, or its elements as a vector.
func (m *Machine) resultValue(a linear.Matrix, isVector, isComplex bool) Value {
	if isVector {
		return m.vectorValue(a.Data, isComplex)
	}
	return matrixValue(a, isComplex)
}

func errShapes(what string, a, b linear.Matrix) *Error {
	return Errorf(CodeValue, "cannot %s shapes (%d, %d) and (%d, %d)", what, a.Rows, a.Cols, b.Rows, b.Cols)
}

func (m *Machine) multiply(a, b linear.Matrix) linear.Matrix {
	if a.Cols != b.Rows {
		panic(errShapes("multiply", a, b))
	}
	m.allocMatrix(a.Rows, b.Cols, a.Cols)
	return a.Mul(b)
}

// matMul is x @ y. A vector on the left is a row.
func (m *Machine) matMul(x, y Value) Value {
	a, b := m.toFactor(x), m.toFactor(y)
	left, isComplex := a.Matrix, a.isComplex || b.isComplex
	if a.isVector {
		left.Rows, left.Cols = 1, left.Rows
	}
	c := m.multiply(left, b.Matrix)
	if a.isVector && b.isVector {
		return m.newScalar(c.Data[0], isComplex)
	}
	return m.resultValue(c, a.isVector || b.isVector, isComplex)
}

// elementwise combines two matrices of one shape, or a matrix and a scalar.
func (m *Machine) elementwise(f func(z, w linear.Complex) linear.Complex, x, y Value) Value {
	isComplex := func(v Value) bool { return v.is(KindComplex) || v.is(KindMatrix) && v.matrix().isComplex }
	at := func(v Value, i int) linear.Complex {
		if v.isScalar() {
			return v.scalar()
		}
		return v.matrix().Data[i]
	}
	shape := y
	if x.is(KindMatrix) {
		shape = x
	}
	a := shape.matrix()
	if y.is(KindMatrix) && (y.matrix().Rows != a.Rows || y.matrix().Cols != a.Cols) {
		panic(errShapes("combine", a.Matrix, y.matrix().Matrix))
	}
	m.allocMatrix(a.Rows, a.Cols, 3)
	c := linear.Zeros(a.Rows, a.Cols)
	for i := range c.Data {
		c.Data[i] = f(at(x, i), at(y, i))
	}
	return matrixValue(c, isComplex(x) || isComplex(y))
}

func (m *Machine) mapMatrix(a *matrix, isComplex bool, f func(linear.Complex) linear.Complex) Value {
	m.allocMatrix(a.Rows, a.Cols, 1)
	return matrixValue(a.Map(f), isComplex)
}

var matrixFields = []string{"H", "T", "imag", "real", "shape"}

func (m *Machine) matrixAttr(a *matrix, name string) Value {
	switch name {
	case "shape":
		return m.sequenceOf(KindTuple, Int(int64(a.Rows)), Int(int64(a.Cols)))
	case "T":
		m.allocMatrix(a.Rows, a.Cols, 2)
		return matrixValue(a.Transpose(), a.isComplex)
	case "H":
		return m.mapMatrix(m.matrixAttr(a, "T").matrix(), a.isComplex, m.conjugator(a.isComplex))
	case "real":
		return m.mapMatrix(a, false, func(z linear.Complex) linear.Complex { return z })
	case "imag":
		return m.mapMatrix(a, false, func(z linear.Complex) linear.Complex { return linear.Real(z.Im) })
	}
	return Value{}
}

// matrixIndex is a[i, j], or a[i] for a row.
func (m *Machine) matrixIndex(a *matrix, key Value) Value {
	position := func(index Value, n int) int {
		if !index.isInt() || index.int() < -int64(n) || index.int() >= int64(n) {
			raise(CodeIndex, "%s is not an index of a matrix of shape (%d, %d); write a[i, j], or a[i] for a row", key, a.Rows, a.Cols)
		}
		return (int(index.int()) + n) % n
	}
	if key.is(KindTuple) && key.Len() == 2 {
		return m.newScalar(a.Row(position(key.seq().elems[0], a.Rows))[position(key.seq().elems[1], a.Cols)], a.isComplex)
	}
	return m.vectorValue(a.Row(position(key, a.Rows)), a.isComplex)
}

func (m *Machine) equalMatrices(a, b *matrix) bool {
	m.chargeEach(len(a.Data), fuelTerm)
	same := func(x, y float64) bool { return x == y || math.IsNaN(x) && math.IsNaN(y) }
	return a.Rows == b.Rows && slices.EqualFunc(a.Data, b.Data, func(z, w linear.Complex) bool { return same(z.Re, w.Re) && same(z.Im, w.Im) })
}

func matrixMethods() []definition {
	return []definition{
		{"conjugate", "", func(m *Machine, c *Call) Value {
			a := c.receiver.matrix()
			return m.mapMatrix(a, a.isComplex, m.conjugator(a.isComplex))
		}},
		{"tolist", "", func(m *Machine, c *Call) Value { return m.rowsOf(c.receiver.matrix()) }},
		{"trace", "", func(m *Machine, c *Call) Value {
			a := c.receiver.matrix()
			m.chargeEach(a.Rows, fuelTerm)
			return m.newScalar(a.Trace(), a.isComplex)
		}},
	}
}

func (w *writer) complex(z linear.Complex) {
	w.word(math.Float64bits(z.Re))
	w.word(math.Float64bits(z.Im))
}

func (r *reader) complex() linear.Complex {
	return linear.Complex{Re: math.Float64frombits(r.word()), Im: math.Float64frombits(r.word())}
}

// matrix writes the rows, the columns, whether it is complex, and the elements. It calls between after each.
func (w *writer) matrix(a *matrix, between func()) {
	w.size(a.Rows)
	w.size(a.Cols)
	w.Bool(a.isComplex)
	for _, z := range a.Data {
		w.complex(z)
		between()
	}
}

// matrix reads one, once pay has been told of its size.
func (r *reader) matrix(pay func(rows, cols int)) Value {
	rows, cols, isComplex := r.Count(), r.Count(), r.Bool()
	if rows == 0 || cols == 0 || product(rows, product(cols, complexBytes)) > int64(r.left()) {
		r.fail(errTruncated)
		return None
	}
	pay(rows, cols)
	a := linear.Zeros(rows, cols)
	for i := range a.Data {
		a.Data[i] = r.complex()
	}
	return matrixValue(a, isComplex)
}
