package format

import (
	"fmt"
	"strings"
	"unicode"
)

// Lines is Text for a message that may have several lines, and indent them with tabs.
func Lines(text string) string {
	var out strings.Builder
	for {
		at := strings.IndexAny(text, "\n\t")
		if at < 0 {
			return out.String() + Text(text)
		}
		out.WriteString(Text(text[:at]) + text[at:at+1])
		text = text[at+1:]
	}
}

// JSONLine escapes the control characters that compact JSON may hold as they are, but that a terminal obeys. It means the same.
func JSONLine(line []byte) string {
	var out strings.Builder
	for _, r := range string(line) {
		if unicode.IsControl(r) {
			fmt.Fprintf(&out, `\u%04x`, r)
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}
