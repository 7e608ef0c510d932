package vm

import (
	"math/big"

	"go.starlark.net/syntax"
)

// See prescan.go for what is disguised, and why.

func placeOf(pos syntax.Position) place { return place{pos.Line, pos.Col} }

// undisguise gives a node that stands for an imaginary number or an f-string its meaning.
func (c *compiler) undisguise(node syntax.Node) {
	switch node := node.(type) {
	case *syntax.Literal:
		if c.disguises[placeOf(node.TokenPos)] != asImaginary {
			return
		}
		switch value := node.Value.(type) {
		case int64:
			node.Value = imaginary(value)
		case float64:
			node.Value = imaginary(value)
		case *big.Int:
			c.errorf(node.TokenPos, "the integer does not fit in 64 bits; write a float")
		}
	case *syntax.CallExpr:
		if at := placeOf(node.Lparen); c.disguises[at] == asFString {
			start := syntax.Start(node)
			node.Fn = &syntax.DotExpr{
				X:   &syntax.Literal{Token: syntax.STRING, TokenPos: start, Value: c.formats[at]},
				Dot: start, NamePos: start, Name: &syntax.Ident{NamePos: start, Name: "format"},
			}
		}
	}
}

// imaginary is the value of a literal such as 2j.
type imaginary float64

// operatorAt returns the operation of the operator at a position, which is the usual one unless it is disguised.
func (c *compiler) operatorAt(pos syntax.Position, usual opcode) opcode {
	switch c.disguises[placeOf(pos)] {
	case asPower:
		return opPow
	case asProduct:
		return opMatMul
	}
	return usual
}

// regrouped gives ** its precedence. It was parsed as //, but binds tighter than all to its left.
func (c *compiler) regrouped(e syntax.Expr) syntax.Expr {
	if power, ok := e.(*syntax.BinaryExpr); ok && power.Op == syntax.SLASHSLASH && c.disguises[placeOf(power.OpPos)] == asPower {
		return raiseLast(c.regrouped(power.X), power)
	}
	return e
}

// raiseLast returns e with its last operand raised to the power.
func raiseLast(e syntax.Expr, power *syntax.BinaryExpr) syntax.Expr {
	switch e := e.(type) {
	case *syntax.BinaryExpr:
		return &syntax.BinaryExpr{X: e.X, OpPos: e.OpPos, Op: e.Op, Y: raiseLast(e.Y, power)}
	case *syntax.UnaryExpr:
		return &syntax.UnaryExpr{OpPos: e.OpPos, Op: e.Op, X: raiseLast(e.X, power)}
	}
	return &syntax.BinaryExpr{X: e, OpPos: power.OpPos, Op: syntax.STARSTAR, Y: power.Y}
}
