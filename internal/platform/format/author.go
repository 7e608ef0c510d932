package format

import (
	"cmp"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Author says who sent an input, as in "olga (operator) for ada". It is empty if that is not on record.
func Author(author *reprisev1.Author) string {
	text := cmp.Or(author.GetUser(), author.GetNode())
	if author.GetOperator() {
		text += " (operator)"
	}
	if author.GetActingFor() != "" {
		text += " for " + author.ActingFor
	}
	return text
}
