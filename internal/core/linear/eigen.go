package linear

import (
	"cmp"
	"math"
	"slices"
)

// schur holds a matrix as q·t·q⁻¹, where q is unitary, while t is made upper triangular.
type schur struct {
	t, q      Matrix
	hermitian bool
	// negligible is the size of the rounding errors in t.
	negligible float64
	pay        func(rotations int)
}

// Eigen returns the eigenvalues of a finite square matrix, by real and then imaginary part, and a matrix with a
// unit eigenvector for each as its columns. Those of a matrix that is declared Hermitian are orthogonal, and its
// values real. It tells pay of each batch of rotations before making them, and fails if they do not converge.
func (a Matrix) Eigen(hermitian bool, pay func(rotations int)) (values []Complex, vectors Matrix, ok bool) {
	n := a.Rows
	t, exponent := a.normalised()
	s := schur{t, Identity(n), hermitian, float64(epsilon * t.Norm()), pay}
	if s.makeHessenberg(); !s.makeTriangular() {
		return nil, Matrix{}, false
	}
	isReal := !slices.ContainsFunc(a.Data, func(z Complex) bool { return z.Im != 0 })
	order, diagonal := make([]int, n), make([]Complex, n)
	for i := range n {
		// Complex shifts leave noise in the imaginary parts of a real matrix's real values.
		if order[i], diagonal[i] = i, *t.at(i, i); hermitian || isReal && math.Abs(diagonal[i].Im) <= s.noise() {
			diagonal[i].Im = 0
		}
	}
	if isReal {
		s.pairUp(diagonal)
	}
	slices.SortFunc(order, func(i, j int) int {
		return cmp.Or(cmp.Compare(diagonal[i].Re, diagonal[j].Re), cmp.Compare(diagonal[i].Im, diagonal[j].Im), i-j)
	})
	vectors = Zeros(n, n)
	pay(n * n / 2)
	for column, i := range order {
		values = append(values, diagonal[i].ldexp(exponent))
		for row, z := range s.vector(i) {
			*vectors.at(row, column) = z
		}
	}
	return values, vectors, true
}

// RealColumns returns the real part of each unit column, at length 1 again. Complex shifts can make the
// vectors of a real matrix's repeated real value complex, and their real parts are eigenvectors too.
func (a Matrix) RealColumns() Matrix {
	columns := a.Transpose()
	for i := range columns.Rows {
		column := Matrix{1, columns.Cols, columns.Row(i)}
		if !slices.ContainsFunc(column.Data, func(z Complex) bool { return z.Im != 0 }) {
			continue
		}
		length := column.Map(func(z Complex) Complex { return Real(z.Re) }).Norm()
		for k, z := range column.Data {
			column.Data[k] = Real(z.Re / length)
		}
	}
	return columns.Transpose()
}

// noise is how far rounding may move an eigenvalue that is not very sensitive.
func (s *schur) noise() float64 { return float64(s.negligible * float64(100*s.t.Rows)) }

// pairUp makes values that are conjugate but for rounding exactly so, which fixes their order.
func (s *schur) pairUp(values []Complex) {
	for i, z := range values {
		partner := slices.IndexFunc(values, func(w Complex) bool { return w.Im < 0 && w.Sub(z.Conj()).size() <= s.noise() })
		if z.Im > 0 && partner >= 0 {
			values[partner] = values[i].Conj()
		}
	}
}

func (s *schur) rotate(r rotation, fromColumn, rows int) {
	r.rows(s.t, fromColumn)
	r.columns(s.t, rows)
	r.columns(s.q, s.q.Rows)
}

// makeHessenberg clears all that is below the first subdiagonal.
func (s *schur) makeHessenberg() {
	n := s.t.Rows
	for k := range n - 1 {
		s.pay(n - k - 2)
		for i := k + 2; i < n; i++ {
			s.rotate(rotationOf(k+1, i, *s.t.at(k+1, k), *s.t.at(i, k)), k, n)
			*s.t.at(i, k) = Complex{}
		}
	}
}

// makeTriangular is the QR algorithm with single, implicit shifts.
func (s *schur) makeTriangular() (converged bool) {
	const mostSweeps = 100 // for one value; two or three are usual
	t := s.t
	for last, sweeps := t.Rows-1, 0; last > 0; {
		first := last
		for first > 0 && t.at(first, first-1).size() > s.negligible {
			first--
		}
		if first > 0 {
			*t.at(first, first-1) = Complex{}
		}
		if first == last {
			last, sweeps = last-1, 0
			continue
		}
		if sweeps++; sweeps > mostSweeps {
			return false
		}
		s.pay(1 + last - first)
		s.rotate(rotationOf(first, first+1, t.at(first, first).Sub(s.shift(last, sweeps)), *t.at(first+1, first)), first, min(first+2, last)+1)
		for k := first + 1; k < last; k++ {
			s.rotate(rotationOf(k, k+1, *t.at(k, k-1), *t.at(k+1, k-1)), k-1, min(k+2, last)+1)
			*t.at(k+1, k-1) = Complex{}
		}
	}
	return true
}

// shift is Wilkinson's: the nearer eigenvalue of the last two rows. Now and then it is another, which breaks cycles.
func (s *schur) shift(last, sweeps int) Complex {
	t := s.t
	corner, product := *t.at(last, last), t.at(last-1, last).Mul(*t.at(last, last-1))
	half := t.at(last-1, last-1).Sub(corner).Scale(0.5)
	root := half.Mul(half).Add(product).Sqrt()
	larger := half.Add(root)
	if other := half.Sub(root); other.size() > larger.size() {
		larger = other
	}
	if sweeps%10 == 0 {
		corner = corner.Add(Complex{0.75, 0.4375}.Scale(t.at(last, last-1).size()))
	} else if larger.size() != 0 {
		corner = corner.Sub(product.Div(larger))
	}
	if s.hermitian { // so that a real matrix keeps real vectors
		corner.Im = 0
	}
	return corner
}

// vector returns the eigenvector of the i-th diagonal element, with its largest element real and positive.
func (s *schur) vector(i int) []Complex {
	t, y := s.t, Zeros(s.t.Rows, 1)
	y.Data[i] = Real(1)
	for row := i - 1; row >= 0 && !s.hermitian; row-- {
		var sum Complex
		for k := row + 1; k <= i; k++ {
			sum = sum.Add(t.at(row, k).Mul(y.Data[k]))
		}
		gap := t.at(i, i).Sub(*t.at(row, row))
		if gap.size() <= s.negligible { // a repeated value
			if gap = Real(s.negligible); sum.size() <= s.noise() {
				continue
			}
		}
		if y.Data[row] = sum.Div(gap); y.Data[row].size() > 1e100 {
			y, _ = y.normalised()
		}
	}
	x, largest := s.q.Mul(y), 0
	for row, z := range x.Data {
		// Of elements that tie but for rounding, the first is taken.
		if z.Abs() > float64(x.Data[largest].Abs()*(1+1e-9)) {
			largest = row
		}
	}
	unit := x.Data[largest].Scale(x.Norm() / x.Data[largest].Abs())
	x = x.Map(func(z Complex) Complex { return z.Div(unit) })
	x.Data[largest].Im = 0
	return x.Data
}
