package qasm

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

type tokenKind uint8

const (
	tokenEOF tokenKind = iota
	tokenName
	tokenNumber
	tokenString // text keeps its quotes, so it never equals a keyword
	tokenSymbol
)

type token struct {
	kind tokenKind
	text string
	line int
}

func (t token) String() string {
	if t.kind == tokenEOF {
		return "the end of the file"
	}
	const shown = 40
	return strconv.Quote(t.text[:min(len(t.text), shown)])
}

var numberPattern = regexp.MustCompile(
	`^(?:0[xX][0-9a-fA-F_]+|0[bB][01_]+|0o[0-7_]+|(?:[0-9][0-9_]*\.?[0-9_]*|\.[0-9][0-9_]*)(?:[eE][-+]?[0-9]+)?)`)

// longSymbols lists symbols before their prefixes.
var longSymbols = []string{
	"#pragma", "<<=", ">>=", "**=",
	"->", "==", "!=", "<=", ">=", "<<", ">>", "&&", "||", "**", "++",
	"+=", "-=", "*=", "/=", "%=", "&=", "|=", "^=",
}

// lexer splits source text into tokens, one at a time.
type lexer struct {
	rest     string
	line     int
	lastLine int // of the previous token
}

func (l *lexer) next() (token, error) {
	if err := l.skipBlanks(); err != nil {
		return token{}, err
	}
	if l.rest == "" {
		return token{kind: tokenEOF, line: max(l.lastLine, 1)}, nil
	}
	first, size := utf8.DecodeRuneInString(l.rest)
	switch {
	case startsName(first) || first == '$':
		length := len(l.rest) - len(strings.TrimLeftFunc(l.rest[size:], continuesName))
		if length > MaxNameBytes {
			return token{}, errorAt(l.line, "name is over the limit of %d bytes", MaxNameBytes)
		}
		return l.take(tokenName, length), nil
	case first == '"' || first == '\'':
		end := strings.IndexAny(l.rest[1:], string(first)+"\n") + 1
		if end == 0 || l.rest[end] == '\n' {
			return token{}, errorAt(l.line, "string is not closed")
		}
		return l.take(tokenString, end+1), nil
	case first == '.' || '0' <= first && first <= '9':
		if number := numberPattern.FindString(l.rest); number != "" {
			return l.take(tokenNumber, len(number)), nil
		}
	}
	for _, symbol := range longSymbols {
		if strings.HasPrefix(l.rest, symbol) {
			return l.take(tokenSymbol, len(symbol)), nil
		}
	}
	if strings.ContainsRune("()[]{};,:=@+-*/%^&|~!<>", first) {
		return l.take(tokenSymbol, 1), nil
	}
	return token{}, errorAt(l.line, "unexpected character %q", first)
}

func (l *lexer) take(kind tokenKind, length int) token {
	t := token{kind: kind, text: l.rest[:length], line: l.line}
	l.rest, l.lastLine = l.rest[length:], l.line
	return t
}

// skipBlanks skips white space, comments and annotations.
func (l *lexer) skipBlanks() error {
	for {
		l.skip(len(l.rest) - len(strings.TrimLeftFunc(l.rest, unicode.IsSpace)))
		switch {
		case strings.HasPrefix(l.rest, "//") || l.atAnnotation():
			l.restOfLine()
		case strings.HasPrefix(l.rest, "/*"):
			comment, _, closed := strings.Cut(l.rest[2:], "*/")
			if !closed {
				return errorAt(l.line, "comment is not closed")
			}
			l.skip(len("/*") + len(comment) + len("*/"))
		default:
			return nil
		}
	}
}

// atAnnotation reports whether the line starts with "@name".
func (l *lexer) atAnnotation() bool {
	after, found := strings.CutPrefix(l.rest, "@")
	first, _ := utf8.DecodeRuneInString(after)
	return found && l.lastLine < l.line && startsName(first)
}

// restOfLine skips to the end of the line, and returns what it passed.
func (l *lexer) restOfLine() string {
	text, _, _ := strings.Cut(l.rest, "\n")
	l.skip(len(text))
	return text
}

func (l *lexer) skip(length int) {
	l.line += strings.Count(l.rest[:length], "\n")
	l.rest = l.rest[length:]
}

func startsName(r rune) bool { return r == '_' || unicode.IsLetter(r) || unicode.Is(unicode.Nl, r) }

func continuesName(r rune) bool { return startsName(r) || unicode.IsNumber(r) || unicode.IsMark(r) }
