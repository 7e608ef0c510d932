package detmath

import "math"

// expParts returns p and k with e^x = (1+p) * 2^k, for |x| < 1000.
func expParts(x wide) (p wide, k int) {
	whole := math.Floor(float64(x.hi*math.Log2E) + 0.5)
	r := x.add(ln2.times(-whole))
	tail := series(r.hi, 1.0/6, 1.0/24, 1.0/120, 1.0/720, 1.0/5040, 1.0/40320, 1.0/362880, 1.0/3628800,
		1.0/39916800, 1.0/479001600, 1.0/6227020800, 1.0/87178291200, 1.0/1307674368000)
	return r.add(r.mul(r).mul(orderedSum(0.5, tail))), int(whole)
}

// expScaled returns e^x * 2^shift.
func expScaled(x wide, shift int) float64 {
	switch {
	case math.IsNaN(x.hi):
		return x.hi
	case x.hi > 800:
		return math.Inf(1)
	case x.hi < -800:
		return 0
	}
	p, k := expParts(x)
	return math.Ldexp(p.plus(1).hi, k+shift)
}

// Exp returns e^x.
func Exp(x float64) float64 { return expScaled(wide{x, 0}, 0) }

// dominant is the size beyond which e^x hides e^-x and 1.
const dominant = 50

func expm1(x float64) wide {
	p, k := expParts(wide{x, 0})
	if k == 0 {
		return p
	}
	return p.plus(1).scale(math.Ldexp(1, k)).plus(-1)
}

// Expm1 returns e^x - 1, accurately near zero.
func Expm1(x float64) float64 {
	switch size := math.Abs(x); {
	case size < 0x1p-54:
		return x
	case size < dominant:
		return expm1(x).hi
	}
	return Exp(x) - 1
}

// Sinh returns the hyperbolic sine of x.
func Sinh(x float64) float64 {
	switch size := math.Abs(x); {
	case size < tiny:
		return x
	case size < dominant:
		e := expm1(size)
		return math.Copysign(e.add(e.div(e.plus(1))).scale(0.5).hi, x)
	}
	return math.Copysign(Cosh(x), x)
}

// Cosh returns the hyperbolic cosine of x.
func Cosh(x float64) float64 {
	size := math.Abs(x)
	if size < dominant {
		e := expm1(size).plus(1)
		return e.add(one.div(e)).scale(0.5).hi
	}
	return expScaled(wide{size, 0}, -1)
}

// Tanh returns the hyperbolic tangent of x.
func Tanh(x float64) float64 {
	size := math.Abs(x)
	if size < tiny || math.IsNaN(x) {
		return x
	}
	e := expm1(float64(2 * min(size, dominant)))
	return math.Copysign(e.div(e.plus(2)).hi, x)
}

// logarithm requires a positive, finite x. It is good to about 70 bits, which
// Pow needs because it multiplies the error by up to 745.
func logarithm(x float64) wide {
	m, k := math.Frexp(x)
	if m < math.Sqrt2/2 {
		m, k = float64(2*m), k-1
	}
	s := wide{m - 1, 0}.div(sum(m, 1)) // ln m = 2 atanh s
	square := s.mul(s)
	tail := series(square.hi, 1.0/7, 1.0/9, 1.0/11, 1.0/13, 1.0/15, 1.0/17, 1.0/19, 1.0/21, 1.0/23, 1.0/25, 1.0/27)
	atanh := s.add(s.mul(square).mul(third.add(square.mul(fifth.plus(tail)))))
	return atanh.scale(2).add(ln2.times(float64(k)))
}

func scaledLog(x float64, factor wide) float64 {
	switch {
	case x < 0:
		return math.NaN()
	case x == 0:
		return math.Inf(-1)
	case !finite(x):
		return x
	}
	return logarithm(x).mul(factor).hi
}

// Log returns the natural logarithm of x.
func Log(x float64) float64 { return scaledLog(x, one) }

// Log2 returns the binary logarithm of x.
func Log2(x float64) float64 { return scaledLog(x, log2E) }

// Log10 returns the decimal logarithm of x.
func Log10(x float64) float64 { return scaledLog(x, log10E) }

// LogBase returns the logarithm of x to the given base, rounded once, so that
// LogBase(1000, 10) is 3.
func LogBase(x, base float64) float64 {
	if base <= 0 || base == 1 || !finite(base) || x <= 0 || !finite(x) {
		return Log(x) / Log(base)
	}
	return scaledLog(x, one.div(logarithm(base)))
}

// Log1p returns the natural logarithm of 1+x, accurately near zero.
func Log1p(x float64) float64 {
	switch {
	case math.Abs(x) < 0x1p-54:
		return x
	case math.Abs(x) < tiny:
		return x + float64(x*series(x, -1.0/2, 1.0/3))
	case x <= -1 || !finite(x):
		return Log(1 + x)
	}
	s := sum(1, x)
	return logarithm(s.hi).plus(s.lo / s.hi).hi
}

// Pow returns x to the power y. A result that a float can hold is exact.
func Pow(x, y float64) float64 {
	size := math.Abs(x)
	var result float64
	switch {
	case y == 0 || x == 1:
		return 1
	case math.IsNaN(x) || math.IsNaN(y) || x < 0 && finite(x) && y != math.Trunc(y):
		return math.NaN()
	case size == 1:
		result = 1
	case size == 0 || !finite(size) || math.Abs(y) > 0x1p70:
		if (size > 1) == (y > 0) {
			result = math.Inf(1)
		}
	default:
		result = expScaled(logarithm(size).times(y), 0)
	}
	if odd := math.Abs(y) < 1<<53 && y == math.Trunc(y) && int64(y)&1 == 1; odd {
		return math.Copysign(result, x)
	}
	return result
}

// Hypot returns sqrt(x*x + y*y) without needless overflow or underflow.
func Hypot(x, y float64) float64 {
	if math.IsInf(x, 0) || math.IsInf(y, 0) {
		return math.Inf(1)
	}
	x, y, k := normalize(x, y)
	return math.Ldexp(product(x, x).add(product(y, y)).sqrt().hi, k)
}

// normalize divides |x| and |y| by the power 2^k that brings the larger near 1.
func normalize(x, y float64) (_, _ float64, k int) {
	x, y = math.Abs(x), math.Abs(y)
	_, k = math.Frexp(max(x, y))
	return math.Ldexp(x, -k), math.Ldexp(y, -k), k
}
