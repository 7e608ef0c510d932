package vm

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/linear"
)

func builtinMatrix(m *Machine, c *Call) Value {
	if c.Arg(0).is(KindMatrix) {
		return c.Arg(0)
	}
	a := m.toFactor(c.Arg(0))
	return matrixValue(a.Matrix, a.isComplex)
}

// finite reads an argument that has no infinity and no NaN.
func (m *Machine) finite(c *Call, i int) factor {
	a := m.toFactor(c.Arg(i))
	if m.chargeEach(len(a.Data), fuelTerm); !a.Finite() {
		c.reject(CodeValue, "%s has an infinity or a NaN", c.callee.params[i])
	}
	return a
}

// square reads a first argument that is finite and square, and pays for a working copy and that many terms in each element.
func (m *Machine) square(c *Call, terms func(n int) int) factor {
	a := m.finite(c, 0)
	if a.Rows != a.Cols {
		c.reject(CodeValue, "the matrix must be square, not of shape (%d, %d)", a.Rows, a.Cols)
	}
	m.allocMatrix(a.Rows, a.Cols, terms(a.Rows))
	return a
}

func eliminating(n int) int { return 1 + n/3 }
func scanning(int) int      { return 20 }

func (m *Machine) solve(c *Call, a, b linear.Matrix) linear.Matrix {
	if a.Rows != b.Rows {
		panic(errShapes("solve with", a, b))
	}
	m.allocMatrix(b.Rows, b.Cols, a.Rows)
	x, ok := a.Solve(b)
	if !ok {
		c.reject(CodeValue, "the matrix is singular")
	}
	return x
}

func (m *Machine) identity(c *Call, n int64) linear.Matrix {
	if n < 1 {
		c.reject(CodeValue, "a matrix needs at least one row")
	}
	m.allocMatrix(int(n), int(n), 0)
	return linear.Identity(int(n))
}

// fuelRotation pays for finding one rotation, before it is applied.
const fuelRotation = 200

// eigen returns a function of the module. Values and vectors are real if they all are.
func eigen(name string, hermitian, withVectors bool) definition {
	return definition{name, "a", func(m *Machine, c *Call) Value {
		a := m.square(c, scanning)
		if hermitian && !a.Hermitian() {
			c.reject(CodeValue, "the matrix is not symmetric or Hermitian; use linalg.eig or linalg.eigvals")
		}
		m.allocMatrix(2*a.Rows, a.Cols, fuelRotation/fuelTerm)
		values, vectors, ok := a.Eigen(hermitian, func(rotations int) { m.chargeEach(rotations, fuelRotation+8*fuelTerm*int64(a.Rows)) })
		if !ok {
			c.reject(CodeValue, "the eigenvalues do not converge")
		}
		unreal := slices.ContainsFunc(values, func(z linear.Complex) bool { return z.Im != 0 })
		result := m.vectorValue(values, unreal || a.isComplex && !hermitian)
		if withVectors {
			if !hermitian && !unreal && !a.isComplex && m.rules.ScalesRealEigenvectors() {
				vectors = vectors.RealColumns()
			}
			return m.sequenceOf(KindTuple, result, matrixValue(vectors, unreal || a.isComplex))
		}
		return result
	}}
}

func linalgFunctions() []definition {
	return []definition{
		eigen("eig", false, true), eigen("eigvals", false, false), eigen("eigh", true, true), eigen("eigvalsh", true, false),
		{"identity", "n", func(m *Machine, c *Call) Value { return matrixValue(m.identity(c, c.int(0)), false) }},
		{"solve", "a, b", func(m *Machine, c *Call) Value {
			a, b := m.square(c, eliminating), m.finite(c, 1)
			return m.resultValue(m.solve(c, a.Matrix, b.Matrix), b.isVector, a.isComplex || b.isComplex)
		}},
		{"inv", "a", func(m *Machine, c *Call) Value {
			a := m.square(c, eliminating)
			return matrixValue(m.solve(c, a.Matrix, m.identity(c, int64(a.Rows))), a.isComplex)
		}},
		{"det", "a", func(m *Machine, c *Call) Value {
			a := m.square(c, eliminating)
			return m.newScalar(a.Det(), a.isComplex)
		}},
		{"lstsq", "a, b", linalgFit},
		{"norm", "a", func(m *Machine, c *Call) Value {
			a := m.toFactor(c.Arg(0))
			m.allocMatrix(a.Rows, a.Cols, scanning(a.Rows))
			return Float(a.Norm())
		}},
		{"kron", "a, b", func(m *Machine, c *Call) Value {
			a, b := m.toFactor(c.Arg(0)), m.toFactor(c.Arg(1))
			m.allocMatrix(int(product(a.Rows, int64(b.Rows))), int(product(a.Cols, int64(b.Cols))), 4)
			return m.resultValue(a.Kron(b.Matrix), a.isVector && b.isVector, a.isComplex || b.isComplex)
		}},
		{"expm", "a", func(m *Machine, c *Call) Value {
			a := m.square(c, func(n int) int { return 6 * scanning(n) })
			return matrixValue(a.Exp(m.multiply), a.isComplex)
		}},
		{"matrix_power", "a, n", func(m *Machine, c *Call) Value {
			a := m.square(c, scanning)
			if c.int(1) < 0 {
				c.reject(CodeValue, "n must not be negative; raise linalg.inv(a) instead")
			}
			return matrixValue(linear.Power(a.Matrix, m.identity(c, int64(a.Rows)), c.word(1), m.multiply), a.isComplex)
		}},
	}
}

func linalgFit(m *Machine, c *Call) Value {
	a, b := m.finite(c, 0), m.finite(c, 1)
	if a.Rows != b.Rows {
		panic(errShapes("fit with", a.Matrix, b.Matrix))
	}
	m.allocMatrix(a.Rows, a.Cols, fuelRotation/fuelTerm)
	m.allocMatrix(a.Rows, a.Cols+b.Cols, 4*a.Cols)
	x, ok := a.Fit(b.Matrix)
	if !ok {
		c.reject(CodeValue, "the columns of a depend on each other, so no one fit is best")
	}
	x.Data = slices.Clone(x.Data) // which lets go of the other rows
	return m.resultValue(x, b.isVector, a.isComplex || b.isComplex)
}
