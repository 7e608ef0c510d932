package detmath

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

var samples = flag.Int("samples", 1500, "inputs for each function in TestAccuracy")

// domain draws a float whose binary exponent is spread evenly over a range.
type domain struct {
	minExponent, maxExponent int
	signed                   bool
}

func (d domain) draw(source *rand.PCG) float64 {
	exponent := d.minExponent + int(source.Uint64()%uint64(d.maxExponent-d.minExponent+1))
	raw := source.Uint64()
	x := math.Ldexp(math.Float64frombits(1023<<52|raw>>12), exponent)
	if d.signed && raw&1 == 1 {
		return -x
	}
	return x
}

type function struct {
	name           string
	ours, standard func(x, y float64) float64
	reference      func(x, y *big.Float) *big.Float
	x, y           domain
}

func unary(name string, ours, standard func(float64) float64, reference func(*big.Float) *big.Float, x domain) function {
	return function{
		name, func(x, _ float64) float64 { return ours(x) }, func(x, _ float64) float64 { return standard(x) },
		func(x, _ *big.Float) *big.Float { return reference(x) }, x, domain{},
	}
}

func twiceSinh(x *big.Float) *big.Float { return sub(bigExp(x), bigExp(negated(x))) }
func twiceCosh(x *big.Float) *big.Float { return add(bigExp(x), bigExp(negated(x))) }

var (
	moderate = domain{-30, 9, true}
	huge     = domain{10, 1023, true}
	unit     = domain{-30, -1, true}
	positive = domain{-1070, 1023, false}

	functions = []function{
		unary("Sin", Sin, math.Sin, bigSin, moderate),
		unary("Sin/huge", Sin, math.Sin, bigSin, huge),
		unary("Cos", Cos, math.Cos, bigCos, moderate),
		unary("Cos/huge", Cos, math.Cos, bigCos, huge),
		unary("Tan", Tan, math.Tan, func(x *big.Float) *big.Float { return quo(bigSin(x), bigCos(x)) }, moderate),
		unary("Asin", Asin, math.Asin, bigAsin, unit),
		unary("Acos", Acos, math.Acos, func(x *big.Float) *big.Float { return sub(quo(bigPi, exact(2)), bigAsin(x)) }, unit),
		unary("Atan", Atan, math.Atan, bigAtan, domain{-30, 60, true}),
		unary("Exp", Exp, math.Exp, bigExp, moderate),
		unary("Expm1", Expm1, math.Expm1, func(x *big.Float) *big.Float { return sub(bigExp(x), exact(1)) }, domain{-60, 9, true}),
		unary("Sinh", Sinh, math.Sinh, func(x *big.Float) *big.Float { return quo(twiceSinh(x), exact(2)) }, moderate),
		unary("Cosh", Cosh, math.Cosh, func(x *big.Float) *big.Float { return quo(twiceCosh(x), exact(2)) }, moderate),
		unary("Tanh", Tanh, math.Tanh, func(x *big.Float) *big.Float { return quo(twiceSinh(x), twiceCosh(x)) }, moderate),
		unary("Log", Log, math.Log, bigLog, positive),
		unary("Log/near1", Log, math.Log, bigLog, domain{-1, 0, false}),
		unary("Log2", Log2, math.Log2, func(x *big.Float) *big.Float { return quo(bigLog(x), bigLn2) }, positive),
		unary("Log10", Log10, math.Log10, func(x *big.Float) *big.Float { return quo(bigLog(x), bigLog(exact(10))) }, positive),
		unary("Log1p", Log1p, math.Log1p, func(x *big.Float) *big.Float { return bigLog(add(x, exact(1))) }, domain{-60, -1, true}),
		{"Pow", Pow, math.Pow, func(x, y *big.Float) *big.Float { return bigExp(mul(y, bigLog(x))) }, domain{-3, 3, false}, moderate},
		{"Hypot", Hypot, math.Hypot, func(x, y *big.Float) *big.Float { return root(add(mul(x, x), mul(y, y))) }, domain{1000, 1022, true}, domain{1000, 1022, true}},
		{"Atan2", Atan2, math.Atan2, func(y, x *big.Float) *big.Float {
			return mul(exact(2), bigAtan(quo(y, add(x, root(add(mul(x, x), mul(y, y)))))))
		}, moderate, moderate},
	}
)

func TestAccuracy(t *testing.T) {
	for _, f := range functions {
		source, worst := rand.NewPCG(1, 2), 0.0
		for range *samples {
			x, y := f.x.draw(source), f.y.draw(source)
			off := ulps(f.ours(x, y), f.reference(exact(x), exact(y)))
			if worst = max(worst, off); off >= 1 {
				t.Fatalf("%s(%x, %x) is off by %g units in the last place", f.name, x, y, off)
			}
		}
		t.Logf("%-10s worst error %.3f", f.name, worst)
	}
}

func TestTheReferenceNoticesOneWrongBit(t *testing.T) {
	if off := ulps(math.Float64frombits(math.Float64bits(Sin(1))+2), bigSin(exact(1))); off < 1 {
		t.Errorf("an error of 2 units was measured as %g", off)
	}
}

func TestHardestArgumentReduction(t *testing.T) {
	closest := math.Ldexp(6381956970095103, 797) // the float nearest to a multiple of π/2
	for _, x := range []float64{closest, math.Pi, math.Pi / 2, 1e22, math.MaxFloat64} {
		if off := max(ulps(Sin(x), bigSin(exact(x))), ulps(Cos(x), bigCos(exact(x)))); off >= 1 {
			t.Errorf("at %g the error is %g units", x, off)
		}
	}
}

var specials = []float64{0, math.Copysign(0, -1), 1, -1, 2, -2, 3, -3, 0.5, -0.5, math.Inf(1), math.Inf(-1), math.NaN(), 1e300, -1e300}

func TestSpecialCasesFollowPackageMath(t *testing.T) {
	for _, f := range functions {
		for _, x := range specials {
			for _, y := range specials {
				got, want := f.ours(x, y), f.standard(x, y)
				if Bits(got) != Bits(want) && !(math.Abs(got-want) < 1e-15*math.Abs(want)) { //nolint:staticcheck // NaN must fail
					t.Errorf("%s(%g, %g) = %g, want %g", f.name, x, y, got, want)
				}
			}
		}
	}
}

func TestExactResults(t *testing.T) {
	power := 1.0
	for n := 0.0; n <= 22; n++ {
		if Pow(10, n) != power || Log10(power) != n || LogBase(power, 10) != n || Log2(Pow(2, n)) != n || Pow(n*n, 0.5) != n {
			t.Errorf("a result with %g is not exact", n)
		}
		power *= 10
	}
}

// TestSameBitsEverywhere must pass on every processor and Go release. The
// digest changes only with the semantics version.
func TestSameBitsEverywhere(t *testing.T) {
	var results []byte
	for _, f := range functions {
		source := rand.NewPCG(3, 4)
		for range 20_000 {
			results = binary.LittleEndian.AppendUint64(results, Bits(f.ours(f.x.draw(source), f.y.draw(source))))
			anyX, anyY := math.Float64frombits(source.Uint64()), math.Float64frombits(source.Uint64())
			results = binary.LittleEndian.AppendUint64(results, Bits(f.ours(anyX, anyY)))
		}
	}
	if got := fmt.Sprintf("%x", sha256.Sum256(results)); got != "5a2001dd06663f1124633ae9be56e1b76a4f612eb4f9e545adfe425d721d3731" {
		t.Errorf("digest %s", got)
	}
}

func BenchmarkFunctions(b *testing.B) {
	for _, f := range functions {
		source := rand.NewPCG(5, 6)
		var inputs [256][2]float64
		for i := range inputs {
			inputs[i] = [2]float64{f.x.draw(source), f.y.draw(source)}
		}
		run := func(fn func(x, y float64) float64) func(*testing.B) {
			return func(b *testing.B) {
				for i := uint8(0); b.Loop(); i++ {
					fn(inputs[i][0], inputs[i][1])
				}
			}
		}
		b.Run(f.name, run(f.ours))
		b.Run(f.name+"/standard", run(f.standard))
	}
}
