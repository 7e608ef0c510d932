package record

import "github.com/reprise-grid/reprise/api/reprisev1"

// LastResult returns the result of a block's last job event, or if it has none, the one before.
func LastResult(records []byte, before *reprisev1.Payload) *reprisev1.Payload {
	for packed := range All(records) {
		if packed.Kind() == KindJob {
			if r, err := packed.Decode(); err == nil {
				before = r.GetJob().GetResult()
			}
		}
	}
	return before
}
