package qasm

import (
	"math"
	"math/cmplx"
)

// Matrix is a 2×2 unitary, row by row.
type Matrix [4]complex128

// The Pauli matrices.
var (
	Identity = Matrix{1, 0, 0, 1}
	PauliX   = Matrix{0, 1, 1, 0}
	PauliY   = Matrix{0, -1i, 1i, 0}
	PauliZ   = Matrix{1, 0, 0, -1}
)

func phase(angle float64) complex128 { return cmplx.Rect(1, angle) }

// euler is Qiskit's U(θ, φ, λ).
func euler(theta, phi, lambda float64) Matrix {
	sin, cos := math.Sincos(theta / 2)
	return Matrix{complex(cos, 0), cmplx.Rect(-sin, lambda), cmplx.Rect(sin, phi), cmplx.Rect(cos, phi) * phase(lambda)}
}

// rotation is exp(-i·angle·axis/2) for a Pauli matrix.
func rotation(axis Matrix, angle float64) Matrix {
	sin, cos := math.Sincos(angle / 2)
	return Identity.scaled(complex(cos, 0)).plus(axis.scaled(complex(0, -sin)))
}

func phaseShift(angle float64) Matrix { return Matrix{1, 0, 0, phase(angle)} }

func (m Matrix) scaled(k complex128) Matrix { return Matrix{k * m[0], k * m[1], k * m[2], k * m[3]} }

func (m Matrix) plus(n Matrix) Matrix {
	return Matrix{m[0] + n[0], m[1] + n[1], m[2] + n[2], m[3] + n[3]}
}

// Times returns the product, in which n acts first.
func (m Matrix) Times(n Matrix) Matrix {
	return Matrix{
		m[0]*n[0] + m[1]*n[2], m[0]*n[1] + m[1]*n[3],
		m[2]*n[0] + m[3]*n[2], m[2]*n[1] + m[3]*n[3],
	}
}

func (m Matrix) inverse() Matrix {
	return Matrix{cmplx.Conj(m[0]), cmplx.Conj(m[2]), cmplx.Conj(m[1]), cmplx.Conj(m[3])}
}

// power raises both eigenvalues to k, taking their angles in (-π, π].
func (m Matrix) power(k float64) Matrix {
	const tolerance = 1e-12
	raise := func(eigenvalue complex128) complex128 {
		angle := cmplx.Phase(eigenvalue)
		if angle < -math.Pi+tolerance { // -1, rounded to just below the axis
			angle = math.Pi
		}
		return phase(angle * k)
	}
	mean := (m[0] + m[3]) / 2
	traceless := m.plus(Identity.scaled(-mean))
	spread := cmplx.Sqrt(traceless[0]*traceless[0] + traceless[1]*traceless[2])
	if cmplx.Abs(spread) < tolerance {
		return Identity.scaled(raise(mean))
	}
	high, low := raise(mean+spread), raise(mean-spread)
	return Identity.scaled((high + low) / 2).plus(traceless.scaled((high - low) / (2 * spread)))
}
