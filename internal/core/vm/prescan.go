package vm

import (
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/syntax"
)

// Starlark's parser knows nothing of x ** y, a @ b, 2j and f-strings. So the source is first
// rewritten, character for character, into what it does know: x // y, a * b, 2 and a call. Every
// line and column stays as it was, and the compiler finds by its position what each stood for.

// disguise is what some text of the rewritten source stands for.
type disguise uint8

const (
	asPower disguise = iota + 1
	asProduct
	asImaginary
	asFString // marks the call's opening bracket
)

type prescanner struct {
	*compiler
	rest string
	out  []byte
	at   place

	indents      []string // of the open blocks
	afterOperand bool
	nesting      int // of f-strings
}

var keywords = strings.Fields("and break continue def elif else for if in lambda load not or pass return while")

// prescan returns the text for the parser. It also refuses indentation whose meaning depends on the width of a tab.
func (c *compiler) prescan(text string) []byte {
	s := &prescanner{compiler: c, rest: text, out: make([]byte, 0, len(text)), at: place{1, 1}, indents: []string{""}}
	for s.rest != "" && c.err == nil {
		s.checkIndent()
		s.tokensUntil(func() bool { return s.startsWithAny("\r\n") })
		s.keep(1)
	}
	return s.out
}

func (p place) position() syntax.Position { return syntax.MakePosition(nil, p.line, p.col) }

func (s *prescanner) startsWithAny(chars string) bool {
	return s.rest != "" && strings.IndexByte(chars, s.rest[0]) >= 0
}

// take moves past some bytes, and returns them.
func (s *prescanner) take(n int) string {
	taken := s.rest[:min(n, len(s.rest))]
	for i, r := range taken {
		if s.at.col++; r == '\n' || r == '\r' && !strings.HasPrefix(s.rest[i+1:], "\n") {
			s.at = place{s.at.line + 1, 1}
		}
	}
	s.rest = s.rest[len(taken):]
	return taken
}

func (s *prescanner) keep(n int) { s.out = append(s.out, s.take(n)...) }

// replace puts ASCII text in place of as many bytes.
func (s *prescanner) replace(text string) {
	s.take(len(text))
	s.out = append(s.out, text...)
}

// blank replaces some bytes by a space for each character, but keeps line ends. It returns them.
func (s *prescanner) blank(n int) string {
	taken := s.take(n)
	for _, r := range taken {
		if r != '\n' && r != '\r' {
			r = ' '
		}
		s.out = append(s.out, byte(r))
	}
	return taken
}

func (s *prescanner) span(inside func(i int) bool) (n int) {
	for n < len(s.rest) && inside(n) {
		n++
	}
	return n
}

// checkIndent wants each block's indentation to begin with that of the block around it.
func (s *prescanner) checkIndent() {
	indent := s.rest[:s.span(func(i int) bool { return s.rest[i] == ' ' || s.rest[i] == '\t' })]
	if s.keep(len(indent)); s.rest == "" || s.startsWithAny("#\r\n") {
		return
	}
	s.afterOperand = false
	for len(s.indents) > 1 && strings.HasPrefix(s.indents[len(s.indents)-1], indent) {
		pop(&s.indents)
	}
	if !strings.HasPrefix(indent, s.indents[len(s.indents)-1]) {
		s.errorf(s.at.position(), "this line's indentation mixes tabs and spaces differently from the lines above; use only spaces, or only tabs")
	}
	s.indents = append(s.indents, indent)
}

// tokensUntil passes tokens until, outside all brackets, the text is at an end.
func (s *prescanner) tokensUntil(atEnd func() bool) {
	afterString := false
	for depth := 0; s.rest != "" && s.err == nil && (depth > 0 || !atEnd()); {
		operand, isString := false, s.startsWithAny(`bfrFR"'`) && startsString.MatchString(s.rest[:min(3, len(s.rest))])
		if isString && afterString {
			s.errorf(s.at.position(), "strings that stand side by side are not joined; write + between them")
		}
		switch b := s.rest[0]; {
		case isSpace(b) || b == '#' || b == '\\':
			s.filler()
			continue
		case b == '"' || b == '\'':
			operand = true
			s.keep(quotedLength(s.rest))
		case isDigit(b) || b == '.' && len(s.rest) > 1 && isDigit(s.rest[1]):
			operand = true
			s.number()
		case isNameByte(b):
			operand = s.word()
		case s.afterOperand && strings.HasPrefix(s.rest, "**"):
			s.disguiseAs(asPower, s.at, "x ** y", "math.pow(x, y)")
			s.replace("//")
		case s.afterOperand && b == '@':
			s.disguiseAs(asProduct, s.at, "a @ b", "a loop")
			s.replace("*")
		case s.startsWithAny("=!<>") && strings.HasPrefix(s.rest[1:], "="):
			s.keep(2)
		default:
			operand = s.startsWithAny(")]}")
			depth += count(s.startsWithAny("([{")) - count(operand)
			s.keep(1)
		}
		// The prefix of a raw string, or of bytes, is passed as a word of its own.
		s.afterOperand, afterString = operand, isString && !isLetter(s.out[len(s.out)-1])
	}
}

// filler passes a space, a comment, or a backslash with the line end that it hides.
func (s *prescanner) filler() {
	switch {
	case s.rest[0] == '#':
		s.keep(s.span(func(i int) bool { return s.rest[i] != '\n' && s.rest[i] != '\r' }))
	case strings.HasPrefix(s.rest, "\\\r\n"):
		s.keep(3)
	case strings.HasPrefix(s.rest, "\\\n") || strings.HasPrefix(s.rest, "\\\r"):
		s.keep(2)
	default:
		s.keep(1)
	}
}

func (s *prescanner) disguiseAs(d disguise, at place, written, instead string) {
	if s.disguises[at] = d; !s.program.rules.HasLinearAlgebra() {
		s.errorf(at.position(), "%s needs semantics 2, which this cluster has yet to put in force; until then, write %s", written, instead)
	}
}

func isNameByte(b byte) bool { return isLetter(b) || isDigit(b) || b == '_' || b >= utf8.RuneSelf }

// word passes a name, a keyword or an f-string, and reports whether it is an operand.
func (s *prescanner) word() bool {
	word := s.rest[:s.span(func(i int) bool { return isNameByte(s.rest[i]) })]
	if after := s.rest[len(word):]; slices.Contains(fStringPrefixes, word) && quoteOf(after) != "" {
		s.fString(word)
		return true
	}
	s.keep(len(word))
	return !slices.Contains(keywords, word)
}

func (s *prescanner) number() {
	n := s.span(func(i int) bool {
		b := s.rest[i]
		return isDigit(b) || b == '.' || lowerByte(b) == 'e' || (b == '+' || b == '-') && lowerByte(s.rest[i-1]) == 'e'
	})
	at := s.at
	if s.keep(n); s.startsWithAny("jJ") {
		s.disguiseAs(asImaginary, at, "a complex number", "its two parts as floats")
		s.replace(" ")
	}
}

// quoteOf returns the quotes that open a string, or "".
func quoteOf(text string) string {
	for _, quote := range []string{`"""`, `'''`, `"`, `'`} {
		if strings.HasPrefix(text, quote) {
			return quote
		}
	}
	return ""
}

// quotedLength returns the length of the string that text starts with. The parser finds one that is not closed.
func quotedLength(text string) int {
	quote := quoteOf(text)
	for i := len(quote); i < len(text); i++ {
		if strings.HasPrefix(text[i:], quote) {
			return i + len(quote)
		}
		switch {
		case strings.HasPrefix(text[i:], "\\\r\n"):
			i += 2
		case text[i] == '\\':
			i++
		case len(quote) == 1 && (text[i] == '\n' || text[i] == '\r'):
			return i
		}
	}
	return len(text)
}
