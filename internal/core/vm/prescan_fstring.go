package vm

import (
	"strings"

	"go.starlark.net/syntax"
)

var fStringPrefixes = strings.Fields("f F rf fr Rf fR RF FR")

// fString rewrites f"a{x:.2f}b{y}" as f(  x    ,  y,), which undisguise turns into "a{:.2f}b{}".format(x, y).
func (s *prescanner) fString(prefix string) {
	start, raw := s.at, strings.Repeat("r", len(prefix)-1)
	if s.nesting++; s.nesting > maxScopes {
		s.errorf(start.position(), "f-strings are nested more than %d deep", maxScopes)
	}
	s.keep(len(prefix))
	bracket, quote := s.at, quoteOf(s.rest)
	s.replace("(  "[:len(quote)])
	var format strings.Builder
	for s.err == nil {
		text := s.blank(s.plainLength(quote))
		// The dot keeps a last quote or backslash from spoiling the end.
		parsed, err := dialect.ParseExpr("", raw+quote+text+"."+quote, 0)
		if err != nil || s.rest == "" {
			s.errorf(start.position(), "this f-string is not closed, or has a bad escape")
			break
		}
		format.WriteString(escapeBraces(strings.TrimSuffix(parsed.(*syntax.Literal).Value.(string), ".")))
		switch {
		case strings.HasPrefix(s.rest, quote):
			s.replace(")  "[:len(quote)])
			s.disguises[bracket], s.formats[bracket] = asFString, format.String()
			s.nesting--
			return
		case strings.HasPrefix(s.rest, "{{") || strings.HasPrefix(s.rest, "}}"):
			format.WriteString(s.blank(2))
		case s.rest[0] == '}':
			s.errorf(s.at.position(), "this } closes nothing; write }} to show one")
		default:
			format.WriteString(s.field())
		}
	}
}

var escapeBraces = strings.NewReplacer("{", "{{", "}", "}}").Replace

// plainLength returns how much comes before the next brace or the closing quote.
func (s *prescanner) plainLength(quote string) int {
	escaped := false
	return s.span(func(i int) bool {
		b, hidden := s.rest[i], escaped
		escaped = b == '\\' && !hidden
		return b != '{' && b != '}' && (hidden || !strings.HasPrefix(s.rest[i:], quote))
	})
}

// field leaves the expression between two braces as an argument, and returns its part of the format.
func (s *prescanner) field() string {
	start := s.at
	s.blank(1)
	from := s.rest
	s.afterOperand = false
	s.tokensUntil(func() bool {
		return s.startsWithAny("}:,)]") || s.startsWithAny("!=") && !strings.HasPrefix(s.rest[1:], "=")
	})
	expression := strings.TrimSpace(from[:len(from)-len(s.rest)])
	label := ""
	if s.startsWithAny("=") { // {x=} shows its own text
		s.blank(s.span(func(i int) bool { return i == 0 || s.rest[i] == ' ' }))
		label = escapeBraces(from[:len(from)-len(s.rest)])
	}
	how := s.blank(s.span(func(i int) bool { return strings.IndexByte("{}\r\n", s.rest[i]) < 0 }))
	switch {
	case s.startsWithAny("{") && strings.Contains(how, ":"):
		s.errorf(s.at.position(), `a format cannot hold a field; build it first, as in ("{:.%%df}" %% digits).format(x)`)
	case !s.startsWithAny("}") || expression == "" || expression[0] == '*' || how != "" && how[0] != '!' && how[0] != ':':
		s.errorf(start.position(), "a field of an f-string is one expression, as in {x}, {(x, y)} or {x:.3f}; write {{ to show a brace")
	case label != "" && how == "":
		how = "!r"
	}
	for _, foreign := range foreignFormats {
		if foreign.field.MatchString(how) {
			s.errorf(start.position(), "%s", foreign.advice)
		}
	}
	s.replace(",")
	return label + "{" + how + "}"
}
