package vm

import (
	"regexp"
	"strings"
)

// pythonisms pairs the parser's complaints about Python's syntax with what to write instead.
var pythonisms = [][2]string{
	{"got '**', want primary expression", "** unpacks only in a call; join dicts with a | b, or dict(a, **b)"},
	{"got '*', want primary expression", "* unpacks only in a call; join lists with list(a) + [b]"},
	{"got for, want", "there are no generators; write a list, as in sum([x for x in xs])"},
	{"got import, want", "there is no import; math, cmath, linalg, statistics, random and json are always there"},
	{"got from, want", "there is no import; math, cmath, linalg, statistics, random and json are always there"},
	{"got is, want", "write == None or != None"},
}

// advised adds advice to a syntax error, if it has any.
func advised(complaint string) string {
	for _, known := range pythonisms {
		if strings.HasPrefix(complaint, known[0]) {
			return complaint + ": " + known[1]
		}
	}
	return complaint
}

// startsString matches the opening of any kind of string.
var startsString = regexp.MustCompile(`^[bfrFR]{0,2}["']`)

// foreignFormats are the parts of Python's formats that these lack. A field's text runs from its ! or : to its end.
var foreignFormats = []struct {
	field  *regexp.Regexp
	advice string
}{
	{regexp.MustCompile(`^(![rs])?:(.?[<>^])?[-+ ]?#([^<>^]|$)`), `a format has no #; write the prefix yourself, as in f"0x{n:x}"`},
	{regexp.MustCompile(`^(![rs])?:(.?[<>^])?[-+ ]?[0-9]*_([^<>^]|$)`), `a format has no _; write f"{n:,}".replace(",", "_")`},
	{regexp.MustCompile(`^(![rs])?:.?=([^<>^]|$)`), `a format has no =; pad after the sign with zeros, as in f"{n:+06d}"`},
	{regexp.MustCompile(`^(![rs])?:(.?[<>^])?(-([^<>^]|$)|[+ ]?z([^<>^]|$))`), "a format's sign is + or a space; leave out - and z"},
	{regexp.MustCompile(`^![^rs]`), "a conversion is !r or !s"},
}
