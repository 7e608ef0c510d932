package qasm

import (
	"regexp"
	"strings"
)

// quantinuumInclude is built in, like the standard includes.
const quantinuumInclude = "hqslib1.inc"

// ionQNames take radians at Braket, and whole turns at IonQ. Braket never declares a gate opaque, so such a one stays so.
var ionQNames = []string{"gpi", "gpi2", "ms", "xx", "yy", "zz"}

// renamedDelay matches what Qiskit's version 2 export calls each delay after the first.
var renamedDelay = regexp.MustCompile(`^delay_[0-9]+$`)

func (p *parser) include() {
	p.advance()
	switch file := strings.Trim(p.token.text, `"'`); {
	case p.token.kind == tokenString && file == quantinuumInclude:
		p.program.quantinuum = true
	case p.token.kind != tokenString || file != "stdgates.inc" && file != "qelib1.inc":
		p.fail("cannot include %v: only stdgates.inc, qelib1.inc and hqslib1.inc are built in, so paste the definitions into the circuit", token{kind: p.token.kind, text: file})
	}
	p.advance()
	p.expect(";")
}

// skipPragmas passes over those that cannot change a result, and refuses any other.
func (p *parser) skipPragmas() (found bool) {
	for ; p.at("#pragma") || !p.version2 && p.at("pragma"); found = true {
		text, _, _ := strings.Cut(p.lexer.restOfLine(), "//")
		words := strings.Fields(strings.Replace(text, "(", " (", 1))
		switch name := strings.Join(words[:min(len(words), 2)], " "); {
		case name == "braket verbatim" && len(words) == 2: // Nothing here rewrites gates.
			p.advance()
		case name == "braket result":
			p.fail(`pragma "braket result" is not supported: measure qubits into bits instead`)
		case name == "braket noise":
			p.fail(`pragma "braket noise" is not supported: noise is a setting of the device`)
		case name == "braket unitary":
			p.fail(`pragma "braket unitary" is not supported: decompose the matrix into gates`)
		default:
			p.fail("pragma %v is not supported: remove it if the result does not depend on it", token{kind: tokenName, text: strings.Join(words, " ")})
		}
	}
	return found
}
