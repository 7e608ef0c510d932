package detmath

import "math"

// wide is the unevaluated sum hi+lo, with about 104 significant bits. Its
// operations (Dekker, 1971) need operands below 2^995.
type wide struct{ hi, lo float64 }

// sum is exact.
func sum(a, b float64) wide {
	hi := a + b
	fromB := hi - a
	return wide{hi, (a - (hi - fromB)) + (b - fromB)}
}

// orderedSum is sum for |a| >= |b|.
func orderedSum(a, b float64) wide {
	hi := a + b
	return wide{hi, b - (hi - a)}
}

// split cuts a into two halves whose products are exact.
func split(a float64) (hi, lo float64) {
	scaled := float64(a * (1<<27 + 1))
	hi = scaled - (scaled - a)
	return hi, a - hi
}

// product is exact unless it underflows.
func product(a, b float64) wide {
	aHi, aLo := split(a)
	bHi, bLo := split(b)
	hi := float64(a * b)
	return wide{hi, float64(aHi*bHi) - hi + float64(aHi*bLo) + float64(aLo*bHi) + float64(aLo*bLo)}
}

func (a wide) neg() wide { return wide{-a.hi, -a.lo} }

// scale multiplies by a power of two.
func (a wide) scale(f float64) wide { return wide{float64(a.hi * f), float64(a.lo * f)} }

func (a wide) add(b wide) wide {
	s := sum(a.hi, b.hi)
	return orderedSum(s.hi, s.lo+(a.lo+b.lo))
}

func (a wide) plus(f float64) wide { return a.add(wide{f, 0}) }

func (a wide) mul(b wide) wide {
	p := product(a.hi, b.hi)
	return orderedSum(p.hi, p.lo+(float64(a.hi*b.lo)+float64(a.lo*b.hi)))
}

func (a wide) times(f float64) wide { return a.mul(wide{f, 0}) }

func (a wide) div(b wide) wide {
	q := a.hi / b.hi
	return orderedSum(q, a.add(b.times(-q)).hi/b.hi)
}

func (a wide) sqrt() wide {
	root := math.Sqrt(a.hi)
	if root == 0 {
		return wide{}
	}
	return orderedSum(root, a.add(product(root, -root)).hi/float64(2*root))
}

// series returns x*(c[0] + x*(c[1] + ...)).
func series(x float64, c ...float64) float64 {
	total := 0.0
	for i := len(c) - 1; i >= 0; i-- {
		total = float64(x * (total + c[i]))
	}
	return total
}

// tiny is the size below which sin x, atan x and their like round to x.
const tiny = 0x1p-27

func finite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }
