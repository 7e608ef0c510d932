package cell

import (
	"iter"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Letter is one message in a crossing between cells, as those outside the cell may know it.
type Letter struct {
	Kind reprisev1.MessageKind
	// Call is the number of a call on its link, in the call and in its answer.
	Call uint64
	Tag  int64
	// Content is the encoded value.
	Content []byte
	// Packed is the body of a crossing that holds only this letter.
	Packed []byte
}

// Letters yields those in the body of a crossing, as far as it can be read.
func Letters(body []byte) iter.Seq[Letter] {
	return func(yield func(Letter) bool) {
		var e envelope
		for rest := body; len(rest) > 0; {
			size, err := e.read(rest)
			if err != nil || !yield(Letter{e.kind, e.to, e.tag, e.content, rest[:size:size]}) {
				return
			}
			rest = rest[size:]
		}
	}
}

// ErrorName returns the error that a program sees for a reason.
func ErrorName(reason reprisev1.Reason) string {
	name, _ := errorValue(reason).AsString()
	return name
}
