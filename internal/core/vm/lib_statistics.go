package vm

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

// sample reads an argument as a new slice of at least that many numbers.
func (m *Machine) sample(c *Call, i, least int) []float64 {
	v := c.Arg(i)
	if v.isNumber() || v.isText() {
		panic(c.BadArg(i, "a list or array of numbers"))
	}
	elems := m.toArray(KindFloats, v).array()
	if len(elems) < least {
		c.reject(CodeValue, "%s needs at least %d numbers, and has %d", c.callee.params[i], least, len(elems))
	}
	m.chargeEach(len(elems), fuelVisit)
	return unsafe.Slice((*float64)(unsafe.Pointer(unsafe.SliceData(elems))), len(elems))
}

// samples reads two arguments of one length.
func (m *Machine) samples(c *Call, least int) (x, y []float64) {
	if x, y = m.sample(c, 0, least), m.sample(c, 1, least); len(x) != len(y) {
		c.reject(CodeValue, "%s has %d numbers, and %s has %d", c.callee.params[0], len(x), c.callee.params[1], len(y))
	}
	return x, y
}

// total adds n terms, and carries what each sum rounds off (Neumaier, 1974).
func total(n int, term func(i int) float64) float64 {
	sum, lost := 0.0, 0.0
	for i := range n {
		x := term(i)
		next := sum + x
		if math.Abs(sum) >= math.Abs(x) {
			lost += (sum - next) + x
		} else {
			lost += (x - next) + sum
		}
		sum = next
	}
	if math.IsInf(sum, 0) {
		return sum
	}
	return sum + lost
}

func sumOf(x []float64) float64  { return total(len(x), func(i int) float64 { return x[i] }) }
func meanOf(x []float64) float64 { return sumOf(x) / float64(len(x)) }

func dotOf(x, y []float64) float64 {
	return total(len(x), func(i int) float64 { return float64(x[i] * y[i]) })
}

// centre subtracts the mean from each number, and returns it. A second pass takes out what the first rounded.
func centre(x []float64) (mean float64) {
	for range 2 {
		offset := meanOf(x)
		for i := range x {
			x[i] -= offset
		}
		mean += offset
	}
	return mean
}

// spread returns a function of the module. A sample's has lost one degree of freedom.
func spread(name string, lost int, finish func(variance float64) float64) definition {
	return definition{name, "data", func(m *Machine, c *Call) Value {
		x := m.sample(c, 0, 1+lost)
		centre(x)
		return Float(finish(dotOf(x, x) / float64(len(x)-lost)))
	}}
}

// quantile interpolates between the two nearest numbers of the sorted sample.
func (m *Machine) quantile(c *Call, q float64) Value {
	x := m.sample(c, 0, 1)
	if !(q >= 0 && q <= 1) {
		c.reject(CodeValue, "q must be from 0 to 1")
	}
	m.chargeEach(len(x), fuelProbe*int64(bits.Len(uint(len(x)))))
	for i := range x {
		if x[i] == 0 {
			x[i] = 0 // and not -0.0, so that no order of ties matters
		}
	}
	if slices.Sort(x); math.IsNaN(x[0]) {
		return Float(x[0])
	}
	position := float64(q * float64(len(x)-1))
	below := int(position)
	share := position - float64(below)
	if share == 0 || x[below] == x[below+1] {
		return Float(x[below])
	}
	return Float(float64(x[below]*(1-share)) + float64(x[below+1]*share))
}

func statisticsFunctions() []definition {
	same := func(variance float64) float64 { return variance }
	return []definition{
		{"mean", "data, weights?", func(m *Machine, c *Call) Value {
			if c.Arg(1).IsNone() {
				return Float(meanOf(m.sample(c, 0, 1)))
			}
			x, weights := m.samples(c, 1)
			return m.binary(opDiv, Float(dotOf(x, weights)), Float(sumOf(weights)))
		}},
		{"median", "data", func(m *Machine, c *Call) Value { return m.quantile(c, 0.5) }},
		{"quantile", "data, q", func(m *Machine, c *Call) Value { return m.quantile(c, c.float(1)) }},
		spread("variance", 1, same), spread("pvariance", 0, same), spread("stdev", 1, math.Sqrt), spread("pstdev", 0, math.Sqrt),
		{"covariance", "x, y", func(m *Machine, c *Call) Value {
			x, y := m.samples(c, 2)
			centre(x)
			centre(y)
			return Float(dotOf(x, y) / float64(len(x)-1))
		}},
		{"correlation", "x, y", func(m *Machine, c *Call) Value {
			x, y := m.samples(c, 2)
			centre(x)
			centre(y)
			scale := float64(math.Sqrt(dotOf(x, x)) * math.Sqrt(dotOf(y, y)))
			if scale == 0 {
				c.reject(CodeValue, "x or y does not vary")
			}
			return Float(max(-1, min(dotOf(x, y)/scale, 1)))
		}},
		{"linear_regression", "x, y", func(m *Machine, c *Call) Value {
			x, y := m.samples(c, 2)
			meanX, meanY := centre(x), centre(y)
			squares := dotOf(x, x)
			if squares == 0 {
				c.reject(CodeValue, "x does not vary")
			}
			slope := dotOf(x, y) / squares
			return m.sequenceOf(KindTuple, Float(slope), Float(meanY-float64(slope*meanX)))
		}},
	}
}
