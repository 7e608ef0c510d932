package qasm

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
)

// value is a classical value. Integers have arbitrary precision because a
// register of any width can be compared with a number.
type value struct {
	integer *big.Int // never modified; nil for a float
	float   float64
	// An integer wraps at width bits. Width 0 is a literal's, which adapts to
	// the other operand.
	width  int
	signed bool
	// exact says that it has no width, and neither has the result of arithmetic with it.
	exact bool
	// whole is what the arithmetic that gave it comes to without wrapping, or nil if that does not count.
	whole *big.Int
}

var (
	one        = big.NewInt(1)
	falseValue = value{integer: new(big.Int), width: 1}
	trueValue  = value{integer: one, width: 1}

	errUnknown        = errors.New("the value depends on a measurement")
	errDivisionByZero = errors.New("division by zero")
	errTooLarge       = fmt.Errorf("integer is over the limit of %d bits", MaxBits)
)

func floatValue(f float64) value { return value{float: f} }

func intValue(n int) value { return value{integer: big.NewInt(int64(n))} }

func boolValue(b bool) value {
	if b {
		return trueValue
	}
	return falseValue
}

// promoted returns an operand of arithmetic that must not wrap. The language promotes a bool, and so a
// single bit, to an int. And in real maths an integer is on its way to becoming a float.
func (v value) promoted(realMaths bool) value {
	if v.width == 1 && !v.signed || realMaths && !v.isFloat() {
		return value{integer: v.integer, exact: true, whole: v.whole}
	}
	return v
}

// unwrapped returns a value for a use in which its width means nothing: as a float, a wider integer, a qubit's index or the end of a range.
func (v value) unwrapped() value {
	if v.whole == nil {
		return v
	}
	return value{integer: v.whole, exact: true}
}

// arithmetic is binaryOperation for + - * / % and **. Its result remembers what it would be if nothing had wrapped.
func arithmetic(operator string, a, b value) (value, error) {
	result, err := binaryOperation(operator, a, b)
	if err != nil || result.isFloat() || result.width == 0 && a.whole == nil && b.whole == nil {
		return result, err
	}
	// The language promotes only what is narrower than a machine's int, so a hash of 32 bits overflows. But nobody means 0 - 1 to.
	const machineBits = 32
	whole, err := binaryOperation(operator, a.unwrapped().promoted(true), b.unwrapped().promoted(true))
	if err == nil && (result.width < machineBits || !result.signed && whole.integer.Sign() < 0) {
		result.whole = whole.integer
	}
	return result, nil
}

func isArithmetic(operator string) bool {
	return slices.Contains([]string{"+", "-", "*", "/", "%", "**", "<<"}, operator)
}

func (v value) isFloat() bool { return v.integer == nil }

func (v value) asFloat() float64 {
	if v.isFloat() {
		return v.float
	}
	f, _ := v.integer.Float64()
	return f
}

func (v value) isTrue() bool { return v.asFloat() != 0 }

// with returns n wrapped into the integer type of v.
func (v value) with(n *big.Int) (value, error) {
	v.integer, v.whole = n, nil
	if v.width == 0 {
		if n.BitLen() > MaxBits {
			return value{}, errTooLarge
		}
		return v, nil
	}
	modulus := new(big.Int).Lsh(one, uint(v.width))
	v.integer = new(big.Int).Mod(n, modulus)
	if v.signed && v.integer.Bit(v.width-1) == 1 {
		v.integer.Sub(v.integer, modulus)
	}
	return v, nil
}

type typeKind uint8

const (
	typeQubit typeKind = iota
	typeBool
	typeUnsigned // bit and uint
	typeSigned
	typeFloat // float and angle, always 64 bits
)

// convert casts v to a type of the given kind and width.
func convert(v value, kind typeKind, width int) (value, error) {
	if kind == typeFloat || kind != typeBool && width > v.width {
		v = v.unwrapped()
	}
	switch kind {
	case typeBool:
		return boolValue(v.isTrue()), nil
	case typeFloat:
		return floatValue(v.asFloat()), nil
	}
	n := v.integer
	if v.isFloat() {
		if !finite(v.float) {
			return value{}, fmt.Errorf("cannot make an integer of %v", v.float)
		}
		n, _ = big.NewFloat(v.float).Int(nil)
	}
	return value{width: width, signed: kind == typeSigned}.with(n)
}

// convertWhole is convert for a value that its type must hold as it is.
func convertWhole(v value, kind typeKind, width int) (value, error) {
	const exactFloats = 1 << 53
	converted, err := convert(v, kind, width)
	switch {
	case err != nil || kind == typeFloat:
	case v.isFloat() && math.Abs(v.float) >= exactFloats:
		err = fmt.Errorf("%v is too large to be given exactly: the limit is 2^53", v.float)
	case v.isFloat() && converted.asFloat() != v.float, !v.isFloat() && converted.integer.Cmp(v.integer) != 0:
		err = fmt.Errorf("its type cannot hold %v", v.asFloat())
	}
	return converted, err
}

func finite(f float64) bool { return !math.IsNaN(f) && !math.IsInf(f, 0) }

// load reads a value of the given kind from cells, lowest bit first.
func load(memory Memory, cells []int, kind typeKind) (value, error) {
	n := new(big.Int)
	for i := len(cells) - 1; i >= 0; i-- {
		if memory[cells[i]] == Unknown {
			return value{}, errUnknown
		}
		n.SetBit(n, i, uint(memory[cells[i]]))
	}
	if kind == typeFloat {
		return floatValue(math.Float64frombits(n.Uint64())), nil
	}
	return convert(value{integer: n}, kind, len(cells))
}

// store is the inverse of load.
func store(memory Memory, cells []int, kind typeKind, v value) error {
	v, err := convert(v, kind, len(cells))
	if err != nil {
		return err
	}
	if v.isFloat() {
		v.integer = new(big.Int).SetUint64(math.Float64bits(v.float))
	}
	for i, cell := range cells {
		memory[cell] = byte(v.integer.Bit(i))
	}
	return nil
}

func unaryOperation(operator string, v value) (value, error) {
	switch {
	case operator == "+":
		return v, nil
	case operator == "!":
		return boolValue(!v.isTrue()), nil
	case operator == "-" && v.isFloat():
		return floatValue(-v.float), nil
	case operator == "-" && v.width > 0 && !v.signed: // The language promotes it first.
		return arithmetic("-", intValue(0), v.promoted(true))
	case operator == "-":
		return arithmetic("-", intValue(0), v)
	case v.isFloat():
		return value{}, errors.New("~ needs an integer")
	}
	return v.with(new(big.Int).Not(v.integer))
}

// bitOf is v[index]; a negative index counts from the top.
func bitOf(v, index value) (value, error) {
	if v.isFloat() || index.isFloat() {
		return value{}, errors.New("only integers and bits can be indexed, and only by integers")
	}
	width := cmp.Or(v.width, MaxBits)
	names := func(index value) bool { return index.asFloat() >= -float64(width) && index.asFloat() < float64(width) }
	// A bit is read where the same index writes it. One that could not be written goes round.
	if names(index.unwrapped()) {
		index = index.unwrapped()
	} else if !names(index) {
		return value{}, fmt.Errorf("index %v is outside a register of size %d", index.asFloat(), width)
	}
	return boolValue(v.integer.Bit((int(index.integer.Int64())+width)%width) == 1), nil
}

var comparisons = map[string]func(order int) bool{
	"==": func(order int) bool { return order == 0 },
	"!=": func(order int) bool { return order != 0 },
	"<":  func(order int) bool { return order < 0 },
	"<=": func(order int) bool { return order <= 0 },
	">":  func(order int) bool { return order > 0 },
	">=": func(order int) bool { return order >= 0 },
}

func binaryOperation(operator string, a, b value) (value, error) {
	floats := a.isFloat() || b.isFloat()
	if floats && operator != "&&" && operator != "||" {
		a, b = a.unwrapped(), b.unwrapped()
	}
	holds, compares := comparisons[operator]
	switch {
	case operator == "&&":
		return boolValue(a.isTrue() && b.isTrue()), nil
	case operator == "||":
		return boolValue(a.isTrue() || b.isTrue()), nil
	case compares && (math.IsNaN(a.float) || math.IsNaN(b.float)):
		return boolValue(operator == "!="), nil
	case compares && floats:
		return boolValue(holds(cmp.Compare(a.asFloat(), b.asFloat()))), nil
	case compares:
		return boolValue(holds(a.integer.Cmp(b.integer))), nil
	case floats:
		return floatOperation(operator, a.asFloat(), b.asFloat())
	case operator == "<<" || operator == ">>" || operator == "**":
		return scale(operator, a, b.integer)
	}
	return integerOperation(operator, a, b)
}

func floatOperation(operator string, a, b float64) (value, error) {
	switch operator {
	case "+":
		return floatValue(a + b), nil
	case "-":
		return floatValue(a - b), nil
	case "*":
		return floatValue(a * b), nil
	case "/":
		return floatValue(a / b), nil
	case "%":
		return floatValue(math.Mod(a, b)), nil
	case "**":
		return floatValue(math.Pow(a, b)), nil
	}
	return value{}, fmt.Errorf("%s needs integers", operator)
}

var integerOperations = map[string]func(z, x, y *big.Int) *big.Int{
	"+": (*big.Int).Add, "-": (*big.Int).Sub, "*": (*big.Int).Mul,
	"/": (*big.Int).Quo, "%": (*big.Int).Rem,
	"&": (*big.Int).And, "|": (*big.Int).Or, "^": (*big.Int).Xor,
}

func integerOperation(operator string, a, b value) (value, error) {
	operation, known := integerOperations[operator]
	if !known {
		return value{}, fmt.Errorf("%s does not apply to numbers", operator)
	}
	if (operator == "/" || operator == "%") && b.integer.Sign() == 0 {
		return value{}, errDivisionByZero
	}
	result := value{width: max(a.width, b.width), signed: a.signed || b.signed}
	// A literal that is wider than the other operand cannot adapt to it, nor can an unsigned integer to a signed type that is no wider.
	if a.exact || b.exact || result.width > 0 && (result.tooNarrowFor(a) || result.tooNarrowFor(b)) {
		result = value{exact: true}
	}
	return result.with(operation(new(big.Int), a.integer, b.integer))
}

func (v value) tooNarrowFor(operand value) bool {
	bits := max(operand.integer.BitLen(), operand.width)
	if v.signed && !operand.signed && (operand.width > 0 || operand.integer.Sign() > 0) {
		bits++
	}
	return bits > v.width
}

// scale applies the operators whose result can dwarf their operands.
func scale(operator string, a value, amount *big.Int) (value, error) {
	switch {
	case amount.Sign() < 0:
		return value{}, fmt.Errorf("the right side of an integer %s is negative", operator)
	case amount.Cmp(big.NewInt(MaxBits)) > 0:
		return value{}, errTooLarge
	case operator == "<<":
		return a.with(new(big.Int).Lsh(a.integer, uint(amount.Int64())))
	case operator == ">>":
		return a.with(new(big.Int).Rsh(a.integer, uint(amount.Int64())))
	case int64(a.integer.BitLen()-1)*amount.Int64() > MaxBits:
		return value{}, errTooLarge
	}
	return a.with(new(big.Int).Exp(a.integer, amount, nil))
}

var constants = map[string]value{
	"pi": floatValue(math.Pi), "π": floatValue(math.Pi),
	"tau": floatValue(2 * math.Pi), "τ": floatValue(2 * math.Pi),
	"euler": floatValue(math.E), "ℇ": floatValue(math.E),
	"true": trueValue, "false": falseValue,
}

// functions has the names of both OpenQASM versions, and those that Qiskit
// prints for parameter expressions.
var functions = map[string]func(float64) float64{
	"sin": math.Sin, "cos": math.Cos, "tan": math.Tan,
	"arcsin": math.Asin, "arccos": math.Acos, "arctan": math.Atan,
	"asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
	"exp": math.Exp, "log": math.Log, "ln": math.Log, "sqrt": math.Sqrt,
	"floor": math.Floor, "ceiling": math.Ceil, "abs": math.Abs,
	"sign": func(x float64) float64 { return float64(cmp.Compare(x, 0)) },
	"conj": func(x float64) float64 { return x },
}
