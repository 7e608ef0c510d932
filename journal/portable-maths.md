# Floats that are the same everywhere

## The problem

A variational loop feeds each result into the next angle, so one different bit makes a replay diverge.
Early trials showed that Go's floats are not portable:

| Trial | Result |
|---|---|
| `math.Exp`, one binary, FMA on and off | differed for 9% of inputs |
| `x*y+z` on arm64 against amd64 | differed for 26% |
| `Sin`, `Log`, NaN bits, `int64(1e300)` on arm64 | differed |
| `Sqrt`, `float64(x*y)+z` | never differed |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Package `math` | Not portable, and free to change in any release |
| `math.FMA` throughout | Exact by definition, but slow without the instruction, and "no fused instruction in the binary" would stop being a usable check |
| Floats in software | Needless: the basic operations are already exact |
| **Series from exact operations, each product in `float64()`** | Chosen |

`internal/core/detmath` uses Taylor series, whose coefficients can be checked by eye, and keeps the leading
terms in pairs of floats. That costs time, and buys results that are nearly always correctly rounded:
`pow(10, 22)` and `log(1000, 10)` are exact. Angles are reduced with 192 bits of 2/π in integer
arithmetic, by one path for every size.

The VM does the rest. Every NaN becomes one NaN as it is stored, also when read from bytes. A float that
does not fit an int is an error. Sums run from first to last. Each bytecode instruction rounds once, so a
program's own `x*y+z` cannot be fused.

## Measured

Worst error in units of the last place, over 50,000 inputs for each function, against 256-bit series that
share no table with the package (`go test -run Accuracy -samples 50000 -v ./internal/core/detmath`):

| Functions | Worst error |
|---|---|
| Asin, Acos, Atan, Log, Log2, Log10, Log1p, Hypot | 0.500 |
| Exp, Expm1, Sinh, Cosh, Tanh | 0.521 |
| Sin and Cos (up to 2^1024), Tan | 0.528 |
| Atan2, Pow | 0.636 |

Time on a shared AMD EPYC virtual machine, one run:

| Function | detmath | Package `math` |
|---|---|---|
| Sin | 34 ns | 10 ns |
| Exp | 55 ns | 13 ns |
| Log | 97 ns | 15 ns |
| Atan2 | 93 ns | 15 ns |
| Pow | 156 ns | 63 ns |

Two and a half to seven times slower is acceptable: programs steer devices, and heavy numerical work runs
outside as a client. `Log` is the slowest for its kind because it shares the 70-bit logarithm that `Pow` needs.

A digest of 840,000 results, half of them from arbitrary bit patterns, is the same on amd64, amd64 with FMA
off, GOAMD64=v3, and arm64 under qemu. The arm64 and v3 builds of `detmath` and `vm` contain no fused
instruction.
