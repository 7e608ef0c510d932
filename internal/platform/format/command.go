package format

import (
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"
)

// Command returns a line to paste into a shell: words that need no quoting, and then arguments that may hold anything.
func Command(words string, args ...string) string {
	takesValue := strings.HasPrefix(words[strings.LastIndex(words, " ")+1:], "-")
	if !takesValue && slices.ContainsFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "-") }) {
		words += " --"
	}
	return words + " " + shellescape.QuoteCommand(args)
}
