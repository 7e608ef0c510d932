// Package detmath computes elementary functions that give the same bits on
// every processor and with every Go release.
//
// The standard library's do not: they use assembly on some processors, and
// the compiler may fuse x*y+z into one rounding. This package uses only
// operations that IEEE 754 defines exactly (+, -, *, /, sqrt, floor, scaling by
// powers of two), and wraps every product in float64(), which forbids fusing.
//
// Each function sums a Taylor series, carrying its leading terms in two
// floats, and is within one unit in the last place unless it says otherwise.
// Special cases follow package math. A NaN result may have any sign and
// payload: store floats through Bits.
package detmath

import "math"

// NaNBits is the one NaN that is ever stored, hashed or compared.
const NaNBits = 0x7ff8000000000000

// Bits is math.Float64bits with every NaN replaced by NaNBits.
func Bits(f float64) uint64 {
	if math.IsNaN(f) {
		return NaNBits
	}
	return math.Float64bits(f)
}
