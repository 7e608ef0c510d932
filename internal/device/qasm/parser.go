package qasm

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// Program is a parsed circuit whose inputs are still open. It is immutable.
type Program struct {
	statements []statement
	inputs     []string
	// assigned holds the names that some statement writes to. Every other
	// variable keeps its initial value, so it can be a gate argument.
	assigned map[string]bool
	// dummies holds the variables that are declared as Qiskit's for switches are, and how often each is named.
	dummies map[string]int
	// quantinuum says that it includes hqslib1.inc.
	quantinuum bool
}

// Parse reads OpenQASM 2 or 3. Text with no version line is version 3.
func Parse(source string) (*Program, error) {
	if len(source) > MaxSourceBytes {
		return nil, fmt.Errorf("circuit source is over the limit of %d bytes", MaxSourceBytes)
	}
	p := &parser{
		lexer:     lexer{rest: usertext.Clean(source), line: 1},
		program:   &Program{assigned: map[string]bool{}, dummies: map[string]int{}},
		durations: map[string]bool{},
	}
	p.advance()
	if p.done() {
		p.fail("the circuit is empty")
	}
	p.version()
	for !p.done() {
		p.program.statements = p.appendStatement(p.program.statements)
	}
	if p.err != nil {
		return nil, p.err
	}
	return p.program, nil
}

// parser is a recursive descent parser. After its first error it sees only the
// end of the file, so every loop ends and callers need not check each step.
type parser struct {
	lexer     lexer
	token     token
	err       error
	version2  bool
	nesting   int
	program   *Program
	durations map[string]bool // the names that now stand for variables that only affect timing
	// hidden holds what the open scopes have changed in durations.
	hidden []hiddenName
}

type hiddenName struct {
	name        string
	wasDuration bool
}

// declared notes what a name stands for until the end of its scope, and returns it.
func (p *parser) declared(name string, isDuration bool) string {
	// Exporters write these constants even beside a variable of the same name, so no use of one could be trusted.
	if name == "pi" || !p.version2 && (name == "true" || name == "false") {
		p.fail("%q is a constant, and cannot name anything else: rename this", name)
	}
	if p.durations[name] != isDuration {
		p.hidden, p.durations[name] = append(p.hidden, hiddenName{name, !isDuration}), isDuration
	}
	return name
}

// scope opens one, and returns the call that closes it.
func (p *parser) scope() (leave func()) {
	outer := len(p.hidden)
	return func() {
		for _, h := range slices.Backward(p.hidden[outer:]) {
			p.durations[h.name] = h.wasDuration
		}
		p.hidden = p.hidden[:outer]
	}
}

func (p *parser) done() bool { return p.token.kind == tokenEOF }

func (p *parser) fail(format string, args ...any) {
	if p.err == nil {
		p.err = errorAt(p.token.line, format, args...)
	}
	p.token = token{}
}

// advance returns the current token and reads the next.
func (p *parser) advance() token {
	current := p.token
	if _, isDummy := p.program.dummies[current.text]; isDummy {
		p.program.dummies[current.text]++
	}
	if p.err == nil {
		p.token, p.err = p.lexer.next()
	}
	return current
}

func (p *parser) at(texts ...string) bool { return slices.Contains(texts, p.token.text) }

func (p *parser) accept(text string) bool {
	found := p.at(text)
	if found {
		p.advance()
	}
	return found
}

func (p *parser) expect(text string) {
	if !p.accept(text) {
		p.fail("expected %q, found %v", text, p.token)
	}
}

func (p *parser) name() string {
	if p.token.kind != tokenName {
		p.fail("expected a name, found %v", p.token)
	}
	return p.advance().text
}

// enter counts one level of recursion, and returns the call that ends it.
func (p *parser) enter() (leave func()) {
	p.nesting++
	p.checkDepth(p.nesting)
	return func() { p.nesting-- }
}

func (p *parser) checkDepth(depth int) {
	if depth > MaxNesting {
		p.fail("nesting is over the limit of %d levels", MaxNesting)
	}
}

// list parses comma-separated items, and stops before any of the closers.
func list[T any](p *parser, item func() T, closers ...string) []T {
	var items []T
	for !p.done() && !p.at(closers...) {
		items = append(items, item())
		if !p.accept(",") {
			break
		}
	}
	return items
}

// parenthesised parses "(a, b)" if it is there.
func parenthesised[T any](p *parser, item func() T) []T {
	if !p.accept("(") {
		return nil
	}
	items := list(p, item, ")")
	p.expect(")")
	return items
}

func (p *parser) version() {
	if !p.accept("OPENQASM") {
		return
	}
	major, _, _ := strings.Cut(p.token.text, ".")
	if major != "2" && major != "3" {
		p.fail("OpenQASM version %v is not supported: use 2 or 3", p.token)
	}
	p.version2 = major == "2"
	p.advance()
	p.expect(";")
}

func (p *parser) appendStatement(statements []statement) []statement {
	defer p.enter()()
	if p.skipPragmas() && (p.done() || p.at("}")) {
		return statements
	}
	line := p.token.line
	if node := p.statement(); node != nil {
		return append(statements, statement{line, node})
	}
	return statements
}

// statement returns nil for one that has no effect. The keywords of version 3
// are ordinary names in version 2.
func (p *parser) statement() any {
	switch p.token.text {
	case "include":
		p.include()
		return nil
	case "qreg", "creg":
		return p.terminated(p.oldDeclaration())
	case "gate", "opaque":
		return p.gateDefinition()
	case "measure":
		return p.arrowMeasurement()
	case "reset":
		p.advance()
		return p.terminated(reset{p.operand()})
	case "barrier":
		p.advance()
		return p.terminated(idle{nil, list(p, p.operand, ";")})
	case "if":
		return p.conditional()
	}
	if p.version2 {
		if p.startsAssignment() {
			p.fail("classical assignments, which Quantinuum adds to OpenQASM 2, are not supported: write them in OpenQASM 3")
		}
		return p.gateCall()
	}
	return p.statement3()
}

func (p *parser) statement3() any {
	switch word := p.token.text; word {
	case "{":
		return block{p.body()}
	case "box":
		p.advance()
		p.duration()
		return block{p.body()}
	case "delay":
		p.advance()
		return p.terminated(idle{p.duration(), list(p, p.operand, ";")})
	case "let":
		p.advance()
		name := p.declared(p.name(), false)
		p.expect("=")
		return p.terminated(alias{name, p.expression()})
	case "while":
		p.advance()
		return whileLoop{p.condition(), p.body()}
	case "for":
		return p.forLoop()
	case "switch":
		return p.selector()
	case "break", "continue":
		p.advance()
		return p.terminated(loopExit{word})
	case "input", "output", "const":
		p.advance()
		return p.declaration(word)
	case "qubit", "bit", "bool", "int", "uint", "float", "angle", "duration", "stretch":
		return p.declaration("")
	case "def":
		return p.subroutine()
	case "return":
		if p.advance(); p.accept(";") {
			return subroutineExit{}
		}
		return p.terminated(subroutineExit{p.source()})
	case "extern", "defcal", "defcalgrammar", "cal", "array", "complex", "end":
		p.fail("%q is not supported", word)
		return nil
	}
	if p.startsAssignment() {
		return p.assignment()
	}
	return p.gateCall()
}

func (p *parser) terminated(node any) any {
	p.expect(";")
	return node
}

func (p *parser) oldDeclaration() declaration {
	d := declaration{typ: typeSpec{name: "bit"}}
	if p.advance().text == "qreg" {
		d.typ.name = "qubit"
	}
	d.name = p.declared(p.name(), false)
	d.typ.size = p.size()
	return d
}

func (p *parser) declaration(qualifier string) any {
	d := declaration{qualifier: qualifier, typ: typeSpec{p.name(), p.size()}, name: p.name()}
	isDuration := d.typ.name == "duration" || d.typ.name == "stretch"
	if p.declared(d.name, isDuration); isDuration {
		p.skipPast(";")
		return nil
	}
	if qualifier == "input" {
		p.program.inputs = append(p.program.inputs, d.name)
	} else if p.accept("=") {
		d.initial = p.source()
	} else if d.isSwitchDummy() {
		p.program.dummies[d.name]++
	}
	return p.terminated(d)
}

// size parses "[n]" if it is there.
func (p *parser) size() *expr {
	if !p.accept("[") {
		return nil
	}
	size := p.expression()
	p.expect("]")
	return size
}

// duration reads "[10ns]", and passes over any other expression in the brackets.
func (p *parser) duration() *duration {
	d := &duration{}
	if !p.accept("[") {
		return d
	}
	if length, err := strconv.ParseFloat(p.token.text, 64); p.token.kind == tokenNumber && err == nil {
		if p.advance(); p.at("dt", "ns", "us", "µs", "ms", "s") {
			if unit := p.advance().text; p.at("]") {
				d.length, d.unit = length, strings.Replace(unit, "µ", "u", 1)
			}
		}
	}
	p.skipPast("]")
	return d
}

// skipPast drops a duration, in which brackets may nest and durationof may hold whole statements.
func (p *parser) skipPast(closer string) {
	for depth := 0; !p.done() && (depth > 0 || !p.at(closer, ";")); p.advance() {
		if p.at("(", "[", "{") {
			depth++
		} else if p.at(")", "]", "}") {
			depth--
		}
	}
	p.expect(closer)
}

func (p *parser) subroutine() any {
	defer p.scope()()
	p.advance()
	s := subroutine{name: p.name(), params: parenthesised(p, p.parameter)}
	if p.accept("->") {
		s.returns = &typeSpec{p.name(), p.size()}
	}
	s.body = p.braced()
	return s
}

func (p *parser) parameter() declaration {
	switch p.token.text {
	case "qreg", "creg":
		return p.oldDeclaration()
	case "readonly", "mutable", "array":
		p.fail(`"array" is not supported`)
	case "duration", "stretch", "complex":
		p.fail("a parameter of type %v is not supported", p.token)
	}
	return declaration{typ: typeSpec{p.name(), p.size()}, name: p.declared(p.name(), false)}
}

func (p *parser) gateDefinition() any {
	d := gateDefinition{opaque: p.advance().text == "opaque", name: p.name()}
	defer p.scope()()
	own := func() string { return p.declared(p.name(), false) }
	d.params = parenthesised(p, own)
	d.qubits = list(p, own, "{", ";")
	if d.opaque {
		return p.terminated(d)
	}
	d.body = p.braced()
	return d
}

func (p *parser) gateCall() any {
	var call gateCall
	for !p.version2 && p.at("inv", "pow", "ctrl", "negctrl") {
		m := modifier{name: p.name()}
		if m.name == "pow" || m.name != "inv" && p.at("(") {
			m.arg = p.condition()
		}
		p.expect("@")
		call.modifiers = append(call.modifiers, m)
		p.checkDepth(len(call.modifiers))
	}
	if p.token.kind != tokenName {
		p.fail("expected a statement, found %v", p.token)
	}
	call.name = p.name()
	call.args = parenthesised(p, p.expression)
	call.operands = list(p, p.operand, ";")
	return p.terminated(call)
}

var assignmentSymbols = []string{"=", "+=", "-=", "*=", "/=", "%=", "&=", "|=", "^=", "<<=", ">>=", "**="}

func (p *parser) startsAssignment() bool {
	ahead := p.lexer
	next, err := ahead.next()
	return err == nil && p.token.kind == tokenName && (next.text == "[" || slices.Contains(assignmentSymbols, next.text))
}

func (p *parser) assignment() any {
	if p.durations[p.token.text] {
		p.skipPast(";")
		return nil
	}
	target := p.target()
	if !p.at(assignmentSymbols...) {
		p.fail("expected an assignment, found %v", p.token)
	}
	operator := strings.TrimSuffix(p.advance().text, "=")
	if operator == "" {
		return p.terminated(assignment{target, p.source()})
	}
	return p.terminated(assignment{target, p.node(exprBinary, operator, target, p.expression())})
}

func (p *parser) arrowMeasurement() any {
	a := assignment{source: p.source()}
	if p.accept("->") {
		a.target = p.target()
	}
	return p.terminated(a)
}

func (p *parser) target() *expr {
	p.program.assigned[p.token.text] = true
	return p.operand()
}

// source parses the right side of an assignment.
func (p *parser) source() *expr {
	if p.accept("measure") {
		return p.node(exprMeasure, "", p.operand())
	}
	return p.expression()
}

func (p *parser) condition() *expr {
	p.expect("(")
	condition := p.expression()
	p.expect(")")
	return condition
}

// body parses a block or a single statement.
func (p *parser) body() []statement {
	if p.at("{") {
		return p.braced()
	}
	defer p.scope()()
	return p.appendStatement(nil)
}

func (p *parser) braced() []statement {
	defer p.scope()()
	var body []statement
	p.expect("{")
	for !p.done() && !p.at("}") {
		body = p.appendStatement(body)
	}
	p.expect("}")
	return body
}

func (p *parser) conditional() any {
	p.advance()
	c := conditional{condition: p.condition(), then: p.body()}
	if !p.version2 && p.accept("else") {
		c.otherwise = p.body()
	}
	return c
}

func (p *parser) forLoop() any {
	p.advance()
	loop := forLoop{variable: p.name()}
	if !p.at("in") { // that name was the type, which early exporters leave out
		loop.typ = typeSpec{loop.variable, p.size()}
		loop.variable = p.name()
	}
	defer p.scope()()
	p.declared(loop.variable, false)
	p.expect("in")
	if p.accept("[") {
		loop.over = p.selection()
		p.expect("]")
	} else if p.token.kind == tokenName {
		p.fail("a for loop over a register or an array is not supported: loop over a range such as [0:3], and index it")
	} else {
		loop.over = p.set()
	}
	loop.body = p.body()
	return loop
}

// selector parses a switch in its standard form, "case 0, 1 { }", or in
// Qiskit's experimental one, "case 0: case 1: { } break;".
func (p *parser) selector() any {
	p.advance()
	s := selector{subject: p.condition()}
	p.expect("{")
	for p.at("case", "default") {
		var labels []*expr
		for p.accept("case") {
			labels = append(labels, list(p, p.expression, "{", ":")...)
			p.accept(":")
		}
		isDefault := p.accept("default")
		p.accept(":")
		body := p.braced()
		if p.accept("break") {
			p.expect(";")
		}
		if isDefault {
			s.otherwise = body
			break
		}
		s.cases = append(s.cases, selectorCase{labels, body})
	}
	p.expect("}")
	return s
}
