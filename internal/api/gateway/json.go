package gateway

import (
	"encoding/json"
	"fmt"

	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// checkJSON refuses text that a program could not read as it was written.
func checkJSON(what, text string) error {
	if content := []byte(text); !json.Valid(content) {
		return fmt.Errorf("%s is not JSON: %w", what, json.Unmarshal(content, new(json.RawMessage)))
	}
	return usertext.CheckInts(what, text)
}
