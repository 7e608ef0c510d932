package commands

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestWhySaysThatAChainEndsInExpiredHistory(t *testing.T) {
	steps := []*reprisev1.Event{{Place: &reprisev1.Place{Job: 8}}, {Kind: "expired", Text: "its cause has expired"}}
	if text := describeExplanation(&reprisev1.Explanation{Steps: steps, Root: "expired"}); !strings.Contains(text, "history that has been deleted") {
		t.Error(text)
	}
}
