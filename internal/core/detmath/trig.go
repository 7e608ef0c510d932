package detmath

import (
	"math"
	"math/bits"
)

// reduce returns r and quadrant with x = r + quadrant*π/2 (mod 2π) and
// |r| <= π/4, for a finite x >= 0. It multiplies by just the 192 bits of 2/π
// that matter (Payne and Hanek, 1983), in integers.
func reduce(x float64) (r wide, quadrant uint64) {
	if x <= math.Pi/4 {
		return wide{x, 0}, 0
	}
	raw := math.Float64bits(x)
	mantissa, exponent := raw&(1<<52-1)|1<<52, int(raw>>52)-1075
	first := uint(exponent + 62) // earlier bits add only whole turns
	word := func(i uint) uint64 {
		i += first / 64
		return twoOverPi[i]<<(first%64) | twoOverPi[i+1]>>(64-first%64)
	}
	carryLow, low := bits.Mul64(mantissa, word(2))
	carryMiddle, middle := bits.Mul64(mantissa, word(1))
	middle, carry := bits.Add64(middle, carryLow, 0)
	high := mantissa*word(0) + carryMiddle + carry

	// The top two bits count quadrants. Read as a signed number, the rest is
	// the distance to the nearest one.
	quadrant = (high + 1<<61) >> 62
	high, middle = high<<2|middle>>62, middle<<2|low>>62
	const part = 1<<43 - 1 // pieces of this size convert to floats exactly
	fraction := sum(float64(float64(int64(high)>>22)*0x1p-42), float64(float64(int64((high<<21|middle>>43)&part))*0x1p-85))
	return fraction.plus(float64(float64(int64(middle&part)) * 0x1p-128)).mul(halfPi), quadrant
}

// sine returns sin(r + quadrant*π/2).
func sine(r wide, quadrant uint64) wide {
	square := r.mul(r)
	var result wide
	if quadrant&1 == 0 {
		tail := series(square.hi, 1.0/120, -1.0/5040, 1.0/362880, -1.0/39916800, 1.0/6227020800,
			-1.0/1307674368000, 1.0/355687428096000, -1.0/121645100408832000)
		result = r.add(r.mul(square).mul(third.scale(-0.5).plus(tail)))
	} else {
		tail := series(square.hi, 1.0/24, -1.0/720, 1.0/40320, -1.0/3628800, 1.0/479001600,
			-1.0/87178291200, 1.0/20922789888000, -1.0/6402373705728000)
		result = square.mul(orderedSum(-0.5, tail)).plus(1)
	}
	if quadrant&2 != 0 {
		return result.neg()
	}
	return result
}

// odd extends f, which is close to the identity near zero, to every float.
func odd(x float64, f func(r wide, quadrant uint64) wide) float64 {
	switch {
	case math.Abs(x) < tiny:
		return x
	case !finite(x):
		return math.NaN()
	case x < 0:
		return -f(reduce(-x)).hi
	}
	return f(reduce(x)).hi
}

// Sin returns the sine of x radians.
func Sin(x float64) float64 { return odd(x, sine) }

// Cos returns the cosine of x radians.
func Cos(x float64) float64 {
	if !finite(x) {
		return math.NaN()
	}
	r, quadrant := reduce(math.Abs(x))
	return sine(r, quadrant+1).hi
}

// Tan returns the tangent of x radians.
func Tan(x float64) float64 {
	return odd(x, func(r wide, quadrant uint64) wide { return sine(r, quadrant).div(sine(r, quadrant+1)) })
}

// angle returns the direction of (x, y), or of (-x, y) if leftward. Both are
// between 0 and 1, and not both zero.
func angle(y, x wide, leftward bool) float64 {
	steep := y.hi > x.hi
	if steep {
		x, y = y, x
	}
	t := y.div(x)
	eighths := int(float64(8*t.hi) + 0.5)
	near := float64(float64(eighths) / 8)
	u := t.plus(-near).div(t.times(near).plus(1)) // atan t = atan near + atan u
	tail := series(float64(u.hi*u.hi), -1.0/3, 1.0/5, -1.0/7, 1.0/9, -1.0/11, 1.0/13, -1.0/15)
	result := atanEighths[eighths].add(u.plus(float64(u.hi * tail)))
	if steep {
		result = halfPi.add(result.neg())
	}
	if leftward {
		result = halfPi.scale(2).add(result.neg())
	}
	return result.hi
}

// Atan2 returns the direction of (x, y), from -π to π.
func Atan2(y, x float64) float64 {
	if math.IsNaN(x) || math.IsNaN(y) {
		return math.NaN()
	}
	if x > 0 && math.Abs(y/x) < tiny {
		return y / x
	}
	across, up, _ := normalize(x, y)
	switch {
	case y == 0:
		across = 1
	case !finite(x) || !finite(y):
		across, up = indicator(!finite(x)), indicator(!finite(y))
	}
	return math.Copysign(angle(wide{up, 0}, wide{across, 0}, math.Signbit(x)), y)
}

func indicator(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// Atan returns the arctangent of x.
func Atan(x float64) float64 { return Atan2(x, 1) }

// otherLeg returns sqrt(1 - x*x).
func otherLeg(x float64) wide { return sum(1, -x).mul(sum(1, x)).sqrt() }

// Asin returns the arcsine of x.
func Asin(x float64) float64 {
	switch size := math.Abs(x); {
	case size < tiny:
		return x
	case size <= 1:
		return math.Copysign(angle(wide{size, 0}, otherLeg(size), false), x)
	}
	return math.NaN()
}

// Acos returns the arccosine of x.
func Acos(x float64) float64 {
	if size := math.Abs(x); size <= 1 {
		return angle(otherLeg(size), wide{size, 0}, x < 0)
	}
	return math.NaN()
}
