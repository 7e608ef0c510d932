package decoded

import (
	"bytes"
	"encoding/json"
	"strings"
)

// JSON weighs the first object or list in a text.
func (s *Shape) JSON(text []byte) int {
	t := &marks{text: text}
	if mark := t.next(); mark != '{' && mark != '[' {
		return 0
	}
	return t.weighRest(s)
}

// marks are the punctuation of a JSON text.
type marks struct {
	text []byte
	at   int
	// quoted is the latest string, with its quotes.
	quoted []byte
}

// next returns 0 at the end.
func (t *marks) next() byte {
	text := t.text
	for at := t.at; at < len(text); at++ {
		switch text[at] {
		case '{', '}', '[', ']', ',', ':':
			t.at = at + 1
			return text[at]
		case '"':
			start := at
			for at++; at < len(text) && text[at] != '"'; at++ {
				if text[at] == '\\' {
					at++
				}
			}
			t.quoted = text[start:min(at+1, len(text))]
		}
	}
	t.at = len(text)
	return 0
}

// weighRest takes an object or a list that has just been opened.
func (t *marks) weighRest(s *Shape) int {
	if s == nil {
		t.skipRest()
		return 0
	}
	weight, inner := s.size+s.each, s.element
	for {
		switch t.next() {
		case ',':
			weight += s.each
		case '{', '[':
			if s.named != nil {
				inner = s.member(t.quoted)
			}
			weight += t.weighRest(inner)
		case '}', ']', 0:
			return weight
		}
	}
}

func (t *marks) skipRest() {
	for depth := 1; depth > 0; {
		switch t.next() {
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		case 0:
			return
		}
	}
}

// member finds a field however its name is written, as some decoders do.
func (s *Shape) member(quoted []byte) *Shape {
	name := bytes.Trim(quoted, `"`)
	if shape, exact := s.named[string(name)]; exact {
		return shape
	}
	plain := string(name)
	if strings.Contains(plain, `\`) && json.Unmarshal(quoted, &plain) != nil {
		return nil
	}
	return s.named[folded(plain)]
}

func (s *Shape) addMember(name string, shape *Shape) {
	s.named[name], s.named[folded(name)] = shape, shape
}

func folded(name string) string { return strings.ToUpper(strings.ToLower(name)) }
