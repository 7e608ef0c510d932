package linear

import "github.com/reprise-grid/reprise/internal/core/detmath"

// epsilon is the distance from 1 to the next float.
const epsilon = 0x1p-52

// eliminate makes a square matrix upper triangular, with partial pivoting, and does the same to the rows of b.
// It returns the determinant, and whether every pivot was other than zero.
func eliminate(a, b Matrix) (det Complex, regular bool) {
	det = Real(1)
	for k := range a.Rows {
		pivot := k
		for i := k + 1; i < a.Rows; i++ {
			if a.at(i, k).size() > a.at(pivot, k).size() {
				pivot = i
			}
		}
		if a.at(pivot, k).size() == 0 {
			return Complex{}, false
		}
		if pivot != k {
			a.swapRows(k, pivot)
			b.swapRows(k, pivot)
			det = Complex{}.Sub(det)
		}
		det = det.Mul(*a.at(k, k))
		for i := k + 1; i < a.Rows; i++ {
			factor := Complex{}.Sub(a.at(i, k).Div(*a.at(k, k)))
			addMultiple(a.Row(i)[k+1:], factor, a.Row(k)[k+1:])
			addMultiple(b.Row(i), factor, b.Row(k))
		}
	}
	return det, true
}

func (a Matrix) swapRows(i, j int) {
	for k := range a.Cols {
		*a.at(i, k), *a.at(j, k) = *a.at(j, k), *a.at(i, k)
	}
}

// substitute replaces the first rows of b by the solution of the upper triangle of a, and returns them.
func substitute(a, b Matrix) Matrix {
	for i := a.Cols - 1; i >= 0; i-- {
		for k := i + 1; k < a.Cols; k++ {
			addMultiple(b.Row(i), Complex{}.Sub(*a.at(i, k)), b.Row(k))
		}
		for j, z := range b.Row(i) {
			*b.at(i, j) = z.Div(*a.at(i, i))
		}
	}
	return Matrix{a.Cols, b.Cols, b.Data[:a.Cols*b.Cols]}
}

// Det returns the determinant of a square matrix.
func (a Matrix) Det() Complex {
	det, _ := eliminate(a.clone(), Zeros(a.Rows, 0))
	return det
}

// Solve returns the x for which a·x = b, unless the square matrix a is singular.
func (a Matrix) Solve(b Matrix) (x Matrix, ok bool) {
	a, b = a.clone(), b.clone()
	if _, ok = eliminate(a, b); !ok {
		return Matrix{}, false
	}
	return substitute(a, b), true
}

// Fit returns the x for which a·x is nearest to b, unless the columns of a depend on each other.
func (a Matrix) Fit(b Matrix) (x Matrix, ok bool) {
	if a.Rows < a.Cols {
		return Matrix{}, false
	}
	columns := a.Transpose()
	a, b = a.clone(), b.clone()
	for k := range a.Cols {
		for i := k + 1; i < a.Rows; i++ {
			r := rotationOf(k, i, *a.at(k, k), *a.at(i, k))
			r.rows(a, k)
			r.rows(b, 0)
		}
		if a.at(k, k).size() <= float64(Matrix{1, a.Rows, columns.Row(k)}.Norm()*float64(float64(a.Rows)*epsilon)) {
			return Matrix{}, false
		}
	}
	return substitute(a, b), true
}

// rotation is a unitary change of two rows, i and j: a Givens rotation.
type rotation struct {
	i, j int
	c, s Complex
}

// rotationOf returns the one that turns x in row i, and y in row j, into their length and zero.
func rotationOf(i, j int, x, y Complex) rotation {
	if y.size() == 0 {
		return rotation{i, j, Real(1), Complex{}}
	}
	length := Real(detmath.Hypot(x.Abs(), y.Abs()))
	return rotation{i, j, x.Div(length), y.Div(length)}
}

// rows multiplies a by the rotation, from the left and from a column on.
func (r rotation) rows(a Matrix, from int) {
	upper, lower := a.Row(r.i), a.Row(r.j)
	for k := from; k < a.Cols; k++ {
		x, y := upper[k], lower[k]
		upper[k], lower[k] = r.c.Conj().Mul(x).Add(r.s.Conj().Mul(y)), r.c.Mul(y).Sub(r.s.Mul(x))
	}
}

// columns multiplies the first rows of a by the rotation's inverse, from the right.
func (r rotation) columns(a Matrix, rows int) {
	for k := range rows {
		x, y := a.at(k, r.i), a.at(k, r.j)
		*x, *y = x.Mul(r.c).Add(y.Mul(r.s)), y.Mul(r.c.Conj()).Sub(x.Mul(r.s.Conj()))
	}
}
