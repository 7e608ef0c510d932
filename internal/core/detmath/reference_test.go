package detmath

import (
	"math"
	"math/big"
)

// The reference functions sum plain series in 256-bit floats. They share no
// constant or table with the package.

const referenceBits = 256

func exact(x float64) *big.Float      { return new(big.Float).SetPrec(referenceBits).SetFloat64(x) }
func add(a, b *big.Float) *big.Float  { return new(big.Float).Add(a, b) }
func sub(a, b *big.Float) *big.Float  { return new(big.Float).Sub(a, b) }
func mul(a, b *big.Float) *big.Float  { return new(big.Float).Mul(a, b) }
func quo(a, b *big.Float) *big.Float  { return new(big.Float).Quo(a, b) }
func root(a *big.Float) *big.Float    { return new(big.Float).Sqrt(a) }
func negated(a *big.Float) *big.Float { return new(big.Float).Neg(a) }

// sumSeries adds terms, each made from the one before, until they stop mattering.
func sumSeries(first *big.Float, next func(term *big.Float, n float64) *big.Float) *big.Float {
	total := first
	for term, n := first, 1.0; term.Sign() != 0 && term.MantExp(nil) > total.MantExp(nil)-int(total.Prec()); n++ {
		term = next(term, n)
		total = add(total, term)
	}
	return total
}

// oddSeries is atan x, or atanh x if sign is 1.
func oddSeries(x *big.Float, sign float64) *big.Float {
	square := mul(x, x)
	return sumSeries(x, func(term *big.Float, n float64) *big.Float {
		return quo(mul(mul(term, square), exact(sign*(2*n-1))), exact(2*n+1))
	})
}

var (
	longOne = exact(1).SetPrec(1400)
	bigPi   = mul(exact(4), sub(mul(exact(4), oddSeries(quo(longOne, exact(5)), -1)), oddSeries(quo(longOne, exact(239)), -1)))
	bigLn2  = mul(exact(2), oddSeries(quo(exact(1), exact(3)), 1))
)

func bigExp(x *big.Float) *big.Float {
	const halvings = 12
	small := quo(x, exact(1<<halvings))
	e := sumSeries(exact(1), func(term *big.Float, n float64) *big.Float { return quo(mul(term, small), exact(n)) })
	for range halvings {
		e = mul(e, e)
	}
	return e
}

func bigLog(x *big.Float) *big.Float {
	m := new(big.Float)
	k := x.MantExp(m)
	return add(mul(exact(float64(k)), bigLn2), mul(exact(2), oddSeries(quo(sub(m, exact(1)), add(m, exact(1))), 1)))
}

func bigSin(x *big.Float) *big.Float {
	turn := add(bigPi, bigPi)
	turns, _ := quo(x, turn).Int(nil)
	r := sub(x, mul(turn, new(big.Float).SetInt(turns))).SetPrec(referenceBits)
	square := mul(r, r)
	return sumSeries(r, func(term *big.Float, n float64) *big.Float { return quo(mul(term, square), exact(-2*n*(2*n+1))) })
}

func bigCos(x *big.Float) *big.Float { return bigSin(add(x, quo(bigPi, exact(2)))) }

func bigAtan(x *big.Float) *big.Float {
	for range 3 { // each halves the angle
		x = quo(x, add(exact(1), root(add(exact(1), mul(x, x)))))
	}
	return mul(exact(8), oddSeries(x, -1))
}

func bigAsin(x *big.Float) *big.Float { return bigAtan(quo(x, root(sub(exact(1), mul(x, x))))) }

// ulps is the distance from got to want, in units of the last place.
func ulps(got float64, want *big.Float) float64 {
	nearest, _ := want.Float64()
	if !finite(nearest) || !finite(got) {
		return 1e9 * indicator(got != nearest)
	}
	size := math.Abs(nearest)
	distance, _ := quo(sub(exact(got), want), exact(math.Nextafter(size, math.Inf(1))-size)).Float64()
	return math.Abs(distance)
}
