package vm

import (
	"math"
	"math/bits"

	"github.com/reprise-grid/reprise/internal/core/detmath"
)

const fuelElementary = 80 // one function of package detmath

func mathFunctions() []definition {
	unary := func(name string, fuel int64, f func(float64) float64) definition {
		return definition{name, "x", func(m *Machine, c *Call) Value { return m.mapFloats(c, fuel, f) }}
	}
	binary := func(name, params string, f func(x, y float64) float64) definition {
		return definition{name, params, func(m *Machine, c *Call) Value {
			y := c.float(1)
			return m.mapFloats(c, 2*fuelElementary, func(x float64) float64 { return f(x, y) })
		}}
	}
	test := func(name string, f func(float64) bool) definition {
		return definition{name, "x", func(_ *Machine, c *Call) Value { return Bool(f(c.float(0))) }}
	}
	whole := func(name string, round func(float64) float64) definition {
		return definition{name, "x", func(_ *Machine, c *Call) Value { return toWhole(c, round) }}
	}
	return []definition{
		unary("sin", fuelElementary, detmath.Sin), unary("cos", fuelElementary, detmath.Cos),
		unary("tan", 2*fuelElementary, detmath.Tan), unary("asin", 2*fuelElementary, detmath.Asin),
		unary("acos", 2*fuelElementary, detmath.Acos), unary("atan", 2*fuelElementary, detmath.Atan),
		unary("sinh", fuelElementary, detmath.Sinh), unary("cosh", fuelElementary, detmath.Cosh),
		unary("tanh", fuelElementary, detmath.Tanh), unary("exp", fuelElementary, detmath.Exp),
		unary("expm1", fuelElementary, detmath.Expm1), unary("log1p", fuelElementary, detmath.Log1p),
		unary("log2", fuelElementary, detmath.Log2), unary("log10", fuelElementary, detmath.Log10),
		unary("sqrt", 4, math.Sqrt), unary("fabs", 1, math.Abs), unary("round", 4, math.Round),
		unary("degrees", 1, func(x float64) float64 { return float64(x * (180 / math.Pi)) }),
		unary("radians", 1, func(x float64) float64 { return float64(x * (math.Pi / 180)) }),
		binary("pow", "x, y", detmath.Pow), binary("atan2", "y, x", detmath.Atan2), binary("hypot", "x, y", detmath.Hypot),
		binary("copysign", "x, y", math.Copysign),
		test("isnan", math.IsNaN),
		test("isinf", func(x float64) bool { return math.IsInf(x, 0) }),
		test("isfinite", func(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }),
		whole("floor", math.Floor), whole("ceil", math.Ceil), whole("trunc", math.Trunc),
		{"fmod", "x, y", func(m *Machine, c *Call) Value { return Float(m.fmod(c.float(0), c.float(1))) }},
		{"log", "x, base?", func(m *Machine, c *Call) Value {
			if c.Arg(1).IsAbsent() {
				return m.mapFloats(c, fuelElementary, detmath.Log)
			}
			return binary("", "", detmath.LogBase).fn(m, c)
		}},
	}
}

// nextRandom advances the thread's SplitMix64 stream.
func (t *Thread) nextRandom() uint64 {
	w := mix(t.random)
	t.random += golden
	return w
}

// uniform returns a multiple of 2^-53 in [0, 1).
func (t *Thread) uniform() float64 { return float64(float64(int64(t.nextRandom()>>11)) * 0x1p-53) }

// below returns an unbiased word in [0, n), or any word if n is 0 (Lemire, 2019).
func (t *Thread) below(n uint64) uint64 {
	if n == 0 {
		return t.nextRandom()
	}
	for {
		if hi, lo := bits.Mul64(t.nextRandom(), n); lo >= n || lo >= -n%n {
			return hi
		}
	}
}

func randomFunctions() []definition {
	return []definition{
		{"seed", "x", func(_ *Machine, c *Call) Value {
			c.Thread.random = mix(c.word(0))
			return None
		}},
		{"random", "", func(_ *Machine, c *Call) Value { return Float(c.Thread.uniform()) }},
		{"word", "", func(_ *Machine, c *Call) Value { return Int(int64(c.Thread.nextRandom())) }},
		{"uniform", "low, high", func(_ *Machine, c *Call) Value {
			return Float(c.float(0) + float64((c.float(1)-c.float(0))*c.Thread.uniform()))
		}},
		{"randint", "low, high", func(_ *Machine, c *Call) Value {
			if c.int(0) > c.int(1) {
				c.reject(CodeValue, "low is above high")
			}
			return Int(int64(c.word(0) + c.Thread.below(c.word(1)-c.word(0)+1)))
		}},
		{"gauss", "mu?, sigma?", func(m *Machine, c *Call) Value { // Box and Muller
			m.charge(2 * fuelElementary)
			radius := math.Sqrt(float64(-2 * detmath.Log(1-c.Thread.uniform())))
			normal := float64(radius * detmath.Cos(float64(2*math.Pi*c.Thread.uniform())))
			return Float(c.floatOr(0, 0) + float64(c.floatOr(1, 1)*normal))
		}},
		{"choice", "sequence", func(m *Machine, c *Call) Value {
			from := c.Arg(0)
			if !from.Kind().indexable() || from.Len() == 0 {
				panic(c.BadArg(0, "a sequence that is not empty"))
			}
			return m.elementAt(from, int(c.Thread.below(uint64(from.Len()))))
		}},
		{"shuffle", "list", func(m *Machine, c *Call) Value {
			elems := mutable(c.typed(0, KindList)).seq().elems
			m.noteAll(c.Arg(0))
			m.chargeEach(len(elems), fuelVisit+missCost(len(elems))/4)
			for i := len(elems) - 1; i > 0; i-- {
				j := c.Thread.below(uint64(i + 1))
				elems[i], elems[j] = elems[j], elems[i]
			}
			return None
		}},
	}
}
