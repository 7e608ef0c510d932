package qasm

import (
	"math"
	"math/big"
	"strconv"
	"strings"
)

// precedence ranks the binary operators; higher binds tighter.
var precedence = map[string]int{
	"++": 1, "||": 2, "&&": 3, "|": 4, "^": 5, "&": 6,
	"==": 7, "!=": 7, "<": 8, "<=": 8, ">": 8, ">=": 8,
	"<<": 9, ">>": 9, "+": 10, "-": 10, "*": 11, "/": 11, "%": 11,
	"**": powerPrecedence,
}

const powerPrecedence = 12

// node builds an expression. It bounds the depth of the tree, which a long
// chain like 1+1+1 grows without any recursion in the parser.
func (p *parser) node(kind exprKind, text string, args ...*expr) *expr {
	e := &expr{kind: kind, line: p.token.line, text: text, args: args}
	for _, arg := range args {
		if arg != nil {
			e.line, e.depth = min(e.line, arg.line), max(e.depth, arg.depth+1)
		}
	}
	p.checkDepth(e.depth)
	return e
}

func (p *parser) expression() *expr { return p.binary(1) }

func (p *parser) binary(lowest int) *expr {
	defer p.enter()()
	left := p.unary()
	for {
		operator := p.token.text
		if p.version2 && operator == "^" {
			operator = "**"
		}
		rank := precedence[operator]
		if rank < lowest {
			return left
		}
		p.advance()
		// Power alone groups to the right.
		left = p.node(exprBinary, operator, left, p.binary(min(rank+1, powerPrecedence)))
	}
}

func (p *parser) unary() *expr {
	if p.at("-", "+", "!", "~") {
		operator := p.advance().text
		return p.node(exprUnary, operator, p.binary(powerPrecedence))
	}
	return p.indexed(p.primary())
}

// operand parses a name with any indices: a qubit, a bit or a register.
func (p *parser) operand() *expr {
	e := p.node(exprName, "")
	e.text = p.name()
	return p.indexed(e)
}

func (p *parser) indexed(e *expr) *expr {
	for p.accept("[") {
		e = p.node(exprIndex, "", e, p.selection())
		p.expect("]")
	}
	return e
}

// selection parses what may stand in square brackets: an index, a range or a set.
func (p *parser) selection() *expr {
	if p.at("{") {
		return p.set()
	}
	bound := func() *expr {
		if p.at(":", "]") {
			return nil
		}
		return p.expression()
	}
	var start, step *expr
	if !p.at(":") {
		start = p.expression()
	}
	if !p.accept(":") {
		return start
	}
	end := bound()
	if p.accept(":") {
		step, end = end, bound()
	}
	return p.node(exprRange, "", start, step, end)
}

func (p *parser) set() *expr {
	p.expect("{")
	e := p.node(exprSet, "", list(p, p.expression, "}")...)
	p.expect("}")
	return e
}

func (p *parser) primary() *expr {
	switch {
	case p.token.kind == tokenNumber:
		return p.literal(parseNumber)
	case p.token.kind == tokenString:
		return p.literal(parseBitString)
	case p.at("("):
		return p.condition()
	case p.at("{"):
		return p.set()
	case !p.version2 && p.at("bool", "bit", "int", "uint", "float", "angle"):
		typ := &typeSpec{p.name(), p.size()}
		e := p.node(exprCast, "", p.condition(), typ.size)
		e.cast = typ
		return e
	case !p.version2 && p.at("durationof"):
		p.fail("durationof is supported only in durations and delays: the simulated devices have no notion of time")
	case p.token.kind != tokenName:
		p.fail("expected an expression, found %v", p.token)
	}
	e := p.node(exprName, p.token.text)
	p.advance()
	if p.at("(") {
		return p.node(exprCall, e.text, parenthesised(p, p.expression)...)
	}
	return e
}

func (p *parser) literal(parse func(string) (value, bool)) *expr {
	e := p.node(exprLiteral, "")
	if len(p.token.text) > MaxBits {
		p.fail("literal is over the limit of %d characters", MaxBits)
	}
	v, ok := parse(strings.ReplaceAll(p.token.text, "_", ""))
	if !ok {
		p.fail("%v is not a valid number", p.token)
	}
	p.advance()
	if p.at("dt", "ns", "us", "µs", "ms") && !p.version2 {
		p.fail("a duration is supported only in durations and delays, and not in arithmetic with other numbers")
	} else if p.at("im") {
		p.fail("complex numbers are not supported")
	}
	// Qiskit passes the amplitudes of a prepared state, such as 0.5j, to a gate
	// that ignores them. NaN makes any real use of one an error.
	if p.accept("j") {
		v = floatValue(math.NaN())
	}
	e.literal = &v
	return e
}

func parseNumber(text string) (value, bool) {
	base := 10 // base 0 would read 010 as octal
	if strings.ContainsAny(text, "xXbBo") {
		base = 0
	}
	if n, ok := new(big.Int).SetString(text, base); ok {
		return value{integer: n}, true
	}
	f, err := strconv.ParseFloat(text, 64)
	return floatValue(f), err == nil
}

func parseBitString(quoted string) (value, bool) {
	digits := strings.Trim(quoted, `"'`)
	n, ok := new(big.Int).SetString(digits, 2)
	return value{integer: n, width: len(digits)}, ok && n.Sign() >= 0
}
