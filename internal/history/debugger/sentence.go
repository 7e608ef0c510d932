package debugger

import "github.com/reprise-grid/reprise/api/reprisev1"

// Describe returns a record's kind, and what it says as a sentence.
func Describe(r *reprisev1.Record) (kind, text string) {
	return string(kindField(r).Name()), validText(describe(r, ""))
}
