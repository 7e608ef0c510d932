package linear

import (
	"math"
	"slices"
)

// Matrix is a dense matrix, row after row. No exported function changes one that it is given.
type Matrix struct {
	Rows, Cols int
	Data       []Complex
}

// Zeros returns a matrix of zeros.
func Zeros(rows, cols int) Matrix { return Matrix{rows, cols, make([]Complex, rows*cols)} }

// Identity returns the identity of that size.
func Identity(n int) Matrix {
	a := Zeros(n, n)
	for i := range n {
		a.Row(i)[i].Re = 1
	}
	return a
}

// Row returns the elements of a row, in place.
func (a Matrix) Row(i int) []Complex { return a.Data[i*a.Cols:][:a.Cols] }

func (a Matrix) at(i, j int) *Complex { return &a.Data[i*a.Cols+j] }

func (a Matrix) clone() Matrix { return Matrix{a.Rows, a.Cols, slices.Clone(a.Data)} }

// Map applies a function to each element.
func (a Matrix) Map(f func(Complex) Complex) Matrix {
	b := Zeros(a.Rows, a.Cols)
	for i, z := range a.Data {
		b.Data[i] = f(z)
	}
	return b
}

// Transpose returns the transpose.
func (a Matrix) Transpose() Matrix {
	b := Zeros(a.Cols, a.Rows)
	for i := range a.Rows {
		for j, z := range a.Row(i) {
			*b.at(j, i) = z
		}
	}
	return b
}

// Mul returns the product. a must have as many columns as b has rows.
func (a Matrix) Mul(b Matrix) Matrix {
	c := Zeros(a.Rows, b.Cols)
	for i := range a.Rows {
		for k, factor := range a.Row(i) {
			addMultiple(c.Row(i), factor, b.Row(k))
		}
	}
	return c
}

func addMultiple(to []Complex, factor Complex, from []Complex) {
	for j, z := range from {
		to[j] = to[j].Add(factor.Mul(z))
	}
}

// Kron returns the Kronecker product.
func (a Matrix) Kron(b Matrix) Matrix {
	c := Zeros(a.Rows*b.Rows, a.Cols*b.Cols)
	for i := range c.Rows {
		for j := range c.Cols {
			*c.at(i, j) = a.at(i/b.Rows, j/b.Cols).Mul(*b.at(i%b.Rows, j%b.Cols))
		}
	}
	return c
}

// Trace returns the sum of the diagonal.
func (a Matrix) Trace() (sum Complex) {
	for i := range min(a.Rows, a.Cols) {
		sum = sum.Add(*a.at(i, i))
	}
	return sum
}

// largest returns the greatest real or imaginary part, or NaN if there is one.
func (a Matrix) largest() (most float64) {
	for _, z := range a.Data {
		most = max(most, math.Abs(z.Re), math.Abs(z.Im))
	}
	return most
}

// Finite reports whether no element is infinite or NaN.
func (a Matrix) Finite() bool { return a.largest() <= math.MaxFloat64 }

func (z Complex) ldexp(exponent int) Complex {
	return Complex{math.Ldexp(z.Re, exponent), math.Ldexp(z.Im, exponent)}
}

// normalised returns a divided by 2^exponent, so that its largest part is near 1 and no square overflows.
func (a Matrix) normalised() (_ Matrix, exponent int) {
	_, exponent = math.Frexp(a.largest())
	return a.Map(func(z Complex) Complex { return z.ldexp(-exponent) }), exponent
}

// Norm returns the root of the sum of the squared moduli.
func (a Matrix) Norm() float64 {
	scaled, exponent := a.normalised()
	sum := 0.0
	for _, z := range scaled.Data {
		sum += float64(z.Re*z.Re) + float64(z.Im*z.Im)
	}
	return math.Ldexp(math.Sqrt(sum), exponent)
}

// Hermitian reports whether a square matrix equals its conjugate transpose, but for the rounding of earlier work.
func (a Matrix) Hermitian() bool {
	tolerance := float64(1e-10 * a.largest())
	for i := range a.Rows {
		for j := range i + 1 {
			if a.at(i, j).Sub(a.at(j, i).Conj()).size() > tolerance {
				return false
			}
		}
	}
	return true
}

// Exp returns the exponential of a finite square matrix: a Taylor series of a small fraction of it, squared.
// It multiplies with times, so that the caller can count the work.
func (a Matrix) Exp(times func(a, b Matrix) Matrix) Matrix {
	const terms = 18 // 1/19! is below the rounding of 1
	_, squarings := math.Frexp(a.Norm())
	squarings = max(squarings, 0)
	small, sum := a.Map(func(z Complex) Complex { return z.ldexp(-squarings) }), Identity(a.Rows)
	for k := terms; k > 0; k-- {
		sum = times(small, sum)
		for i, z := range sum.Data {
			sum.Data[i] = z.Div(Real(float64(k)))
		}
		for i := range sum.Rows {
			sum.at(i, i).Re++
		}
	}
	for range squarings {
		sum = times(sum, sum)
	}
	return sum
}
