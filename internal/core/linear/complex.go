// Package linear does arithmetic on complex numbers and small dense matrices, with the same bits on every processor.
//
// Go's own complex type and the usual libraries may fuse a product with a sum, or use assembly. This package
// keeps to the rules of package detmath. Jobs' results depend on every rounding here, so none may change.
package linear

import (
	"math"

	"github.com/reprise-grid/reprise/internal/core/detmath"
)

// Complex is a complex number.
type Complex struct{ Re, Im float64 }

// Real returns x as a complex number.
func Real(x float64) Complex { return Complex{Re: x} }

// Add returns z + w.
func (z Complex) Add(w Complex) Complex { return Complex{z.Re + w.Re, z.Im + w.Im} }

// Sub returns z - w.
func (z Complex) Sub(w Complex) Complex { return Complex{z.Re - w.Re, z.Im - w.Im} }

// Conj returns the conjugate.
func (z Complex) Conj() Complex { return Complex{z.Re, 0 - z.Im} }

// Scale returns z times a real number.
func (z Complex) Scale(x float64) Complex { return Complex{float64(z.Re * x), float64(z.Im * x)} }

// Mul returns z times w. The product of real numbers is real, even if one is infinite.
func (z Complex) Mul(w Complex) Complex {
	if z.Im == 0 && w.Im == 0 {
		return Real(float64(z.Re * w.Re))
	}
	return Complex{float64(z.Re*w.Re) - float64(z.Im*w.Im), float64(z.Re*w.Im) + float64(z.Im*w.Re)}
}

// Div returns z / w, by Smith's method, which avoids needless overflow.
func (z Complex) Div(w Complex) Complex {
	switch {
	case w.Im == 0 && z.Im == 0:
		return Real(z.Re / w.Re)
	case math.Abs(w.Re) >= math.Abs(w.Im):
		ratio := w.Im / w.Re
		size := w.Re + float64(w.Im*ratio)
		return Complex{(z.Re + float64(z.Im*ratio)) / size, (z.Im - float64(z.Re*ratio)) / size}
	}
	ratio := w.Re / w.Im
	size := float64(w.Re*ratio) + w.Im
	return Complex{(float64(z.Re*ratio) + z.Im) / size, (float64(z.Im*ratio) - z.Re) / size}
}

// Abs returns the modulus.
func (z Complex) Abs() float64 {
	if z.Im == 0 {
		return math.Abs(z.Re)
	}
	return detmath.Hypot(z.Re, z.Im)
}

// size is within a factor of √2 of the modulus, and much cheaper.
func (z Complex) size() float64 { return math.Abs(z.Re) + math.Abs(z.Im) }

// Phase returns the angle, from -π to π.
func (z Complex) Phase() float64 { return detmath.Atan2(z.Im, z.Re) }

// Rect returns the number with that modulus and angle.
func Rect(modulus, phase float64) Complex {
	if phase == 0 {
		return Real(modulus)
	}
	return Complex{detmath.Cos(phase), detmath.Sin(phase)}.Scale(modulus)
}

// Exp returns e to the power z.
func (z Complex) Exp() Complex { return Rect(detmath.Exp(z.Re), z.Im) }

// Log returns the principal logarithm.
func (z Complex) Log() Complex { return Complex{detmath.Log(z.Abs()), z.Phase()} }

// Sqrt returns the principal square root.
func (z Complex) Sqrt() Complex {
	if z.Re == 0 && z.Im == 0 {
		return Complex{0, z.Im}
	}
	larger := math.Sqrt(float64(math.Abs(z.Re)/2) + float64(z.Abs()/2))
	if z.Re >= 0 {
		return Complex{larger, z.Im / larger / 2}
	}
	return Complex{math.Abs(z.Im) / larger / 2, math.Copysign(larger, z.Im)}
}

// FineSqrt is Sqrt that is also right for numbers so small that halving them loses digits.
func (z Complex) FineSqrt() Complex {
	if max(math.Abs(z.Re), math.Abs(z.Im)) < 0x1p-1000 {
		return z.Scale(0x1p200).Sqrt().Scale(0x1p-100)
	}
	return z.Sqrt()
}

// Sin returns the sine.
func (z Complex) Sin() Complex {
	return Complex{float64(detmath.Sin(z.Re) * detmath.Cosh(z.Im)), float64(detmath.Cos(z.Re) * detmath.Sinh(z.Im))}
}

// Cos returns the cosine.
func (z Complex) Cos() Complex {
	return Complex{float64(detmath.Cos(z.Re) * detmath.Cosh(z.Im)), -float64(detmath.Sin(z.Re) * detmath.Sinh(z.Im))}
}

// Pow returns z to the power w. A small whole power is found by multiplying, so that 1j² is exactly -1.
func (z Complex) Pow(w Complex) Complex {
	const smallPower = 100
	switch {
	case w.Im == 0 && w.Re == math.Trunc(w.Re) && math.Abs(w.Re) <= smallPower:
		power := Power(z, Real(1), uint64(math.Abs(w.Re)), Complex.Mul)
		if w.Re < 0 {
			return Real(1).Div(power)
		}
		return power
	case w.Im == 0:
		return Rect(detmath.Pow(z.Abs(), w.Re), float64(z.Phase()*w.Re))
	}
	return w.Mul(z.Log()).Exp()
}

// Power multiplies n factors of x by repeated squaring. It squares no more often than it must.
func Power[T any](x, one T, n uint64, times func(T, T) T) T {
	for ; n > 0; n >>= 1 {
		if n&1 != 0 {
			one = times(one, x)
		}
		if n > 1 {
			x = times(x, x)
		}
	}
	return one
}
