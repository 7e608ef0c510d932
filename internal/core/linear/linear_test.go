package linear

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"testing"
)

// samples are random matrices of every small size, and the kinds that trouble eigenvalue routines.
func samples() (all []Matrix) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() float64 { return float64(random.IntN(2001)-1000) / 1000 }
	for n := 1; n <= 12; n++ {
		cycle, jordan, ones := Zeros(n, n), Identity(n), Zeros(n, n).Map(func(Complex) Complex { return Real(1) })
		for i := range n {
			*cycle.at(i, (i+1)%n) = Real(1)
			*jordan.at(i, min(i+1, n-1)) = Real(1)
		}
		all = append(all, Zeros(n, n), Identity(n), cycle, jordan, jordan.Transpose(), ones)
		for range 10 {
			a := ones.Map(func(Complex) Complex { return Real(draw()) })
			z := ones.Map(func(Complex) Complex { return Complex{draw(), draw()} })
			sparse := ones.Map(func(Complex) Complex { return Real(float64(random.IntN(5) / 4)) })
			all = append(all, a, z, sparse, a.Mul(a.Transpose()), z.Mul(z.Transpose().Map(Complex.Conj)),
				a.Map(func(z Complex) Complex { return z.Scale(1e200) }), z.Map(func(z Complex) Complex { return z.Scale(1e-200) }))
		}
		all = append(all, Identity(2).Kron(all[len(all)-4]), all[len(all)-3].Kron(Identity(2)))
	}
	return all
}

func wantNear(t *testing.T, what string, got, want Matrix, size float64) {
	t.Helper()
	gap := got.clone()
	addMultiple(gap.Data, Real(-1), want.Data)
	if !(gap.Norm() <= 1e-12*size) {
		t.Fatalf("%s is off by %g in %g:\n got %v\nwant %v", what, gap.Norm(), size, got, want)
	}
}

func TestEigenvectorsSolveTheirEquation(t *testing.T) {
	for i, a := range samples() {
		for _, hermitian := range []bool{false, a.Hermitian()} {
			values, vectors, ok := a.Eigen(hermitian, func(int) {})
			if !ok {
				t.Fatalf("sample %d did not converge: %v", i, a)
			}
			diagonal := Zeros(a.Rows, a.Rows)
			for k, value := range values {
				if *diagonal.at(k, k) = value; k > 0 && value.Re < values[k-1].Re {
					t.Fatalf("sample %d: %v are out of order", i, values)
				}
			}
			wantNear(t, fmt.Sprint("sample ", i), a.Mul(vectors), vectors.Mul(diagonal), a.Norm())
			wantNear(t, "the sum of the values", Matrix{1, 1, []Complex{diagonal.Trace()}}, Matrix{1, 1, []Complex{a.Trace()}}, a.Norm())
			if math.Abs(vectors.Norm()-math.Sqrt(float64(a.Rows))) > 1e-12 {
				t.Fatalf("sample %d: the vectors are not of unit length", i)
			}
			if hermitian {
				wantNear(t, "orthogonality", vectors.Transpose().Map(Complex.Conj).Mul(vectors), Identity(a.Rows), 1)
			}
		}
	}
}

func TestSolutionsSolve(t *testing.T) {
	solved := 0
	for _, a := range samples() {
		b := a.Transpose()
		if x, ok := a.Solve(b); ok {
			solved++
			wantNear(t, "a solution", a.Mul(x), b, a.Norm()*x.Norm())
		} else if a.Det() != (Complex{}) {
			t.Fatalf("%v is not singular", a)
		}
		// What a fit leaves over is at right angles to every column.
		narrow, _ := Matrix{a.Rows, (a.Cols + 1) / 2, a.Data[:a.Rows*((a.Cols+1)/2)]}.normalised()
		if x, ok := narrow.Fit(Identity(a.Rows)); ok {
			adjoint := narrow.Transpose().Map(Complex.Conj)
			wantNear(t, "a fit", adjoint.Mul(narrow).Mul(x), adjoint, 10*x.Norm())
		}
	}
	if _, ok := (Matrix{3, 2, []Complex{{1, 0}, {0.1, 0}, {2, 0}, {0.2, 0}, {3, 0}, {0.3, 0}}}).Fit(Zeros(3, 1)); ok || solved < 500 {
		t.Errorf("dependent columns were fitted (%t), or only %d systems solved", ok, solved)
	}
}

func TestExpOfARotation(t *testing.T) {
	for _, angle := range []float64{0, 1e-9, 0.3, 2, 50} {
		sin, cos := math.Sincos(angle)
		wantNear(t, "exp", Matrix{2, 2, []Complex{{}, {0, -angle}, {0, -angle}, {}}}.Exp(Matrix.Mul), Matrix{2, 2, []Complex{{cos, 0}, {0, -sin}, {0, -sin}, {cos, 0}}}, 1)
	}
}

var functions = []struct {
	ours   func(z, w Complex) Complex
	theirs func(z, w complex128) complex128
}{
	{Complex.Mul, func(z, w complex128) complex128 { return z * w }},
	{Complex.Div, func(z, w complex128) complex128 { return z / w }},
	{Complex.Pow, cmplx.Pow},
	{func(z, _ Complex) Complex { return z.Sqrt() }, func(z, _ complex128) complex128 { return cmplx.Sqrt(z) }},
	{func(z, _ Complex) Complex { return z.Exp() }, func(z, _ complex128) complex128 { return cmplx.Exp(z) }},
	{func(z, _ Complex) Complex { return z.Log() }, func(z, _ complex128) complex128 { return cmplx.Log(z) }},
	{func(z, _ Complex) Complex { return z.Sin() }, func(z, _ complex128) complex128 { return cmplx.Sin(z) }},
	{func(z, _ Complex) Complex { return z.Cos() }, func(z, _ complex128) complex128 { return cmplx.Cos(z) }},
}

var numbers = []Complex{{1, 0}, {-2, 0}, {0.5, 0}, {0, 1}, {0, -3}, {1.5, 2.25}, {-0.3, 0.7}, {-4, -1e-5}, {3, -8}}

func TestComplexFunctionsAgreeWithGos(t *testing.T) {
	for i, f := range functions {
		for _, z := range numbers {
			for _, w := range numbers {
				got, want := f.ours(z, w), f.theirs(complex(z.Re, z.Im), complex(w.Re, w.Im))
				if !(cmplx.Abs(complex(got.Re, got.Im)-want) <= 1e-14*cmplx.Abs(want)) {
					t.Errorf("function %d of %v and %v is %v, want %v", i, z, w, got, want)
				}
			}
		}
	}
}

// TestSameBitsEverywhere must pass on every processor and Go release. The digest changes only with the semantics version.
func TestSameBitsEverywhere(t *testing.T) {
	digest := sha256.New()
	for _, a := range samples() {
		values, vectors, _ := a.Eigen(a.Hermitian(), func(rotations int) { fmt.Fprint(digest, rotations) })
		x, _ := a.Solve(vectors)
		fit, _ := a.Fit(vectors)
		fmt.Fprintf(digest, "%x %x %x %x %x %x", values, vectors, x, fit, a.Det(), vectors.Exp(Matrix.Mul))
	}
	for _, f := range functions {
		for i, z := range numbers {
			fmt.Fprintf(digest, "%x", f.ours(z, numbers[len(numbers)-1-i]))
		}
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != "120b0013ec0cda6c279e8f86cd8885922198b2640efebc5f5780d095e4bc8b58" {
		t.Errorf("digest %s", got)
	}
}
