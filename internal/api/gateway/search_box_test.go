package gateway

import (
	"slices"
	"testing"
)

func TestThePageReadsAFieldAloneAsACondition(t *testing.T) {
	for text, want := range map[string]string{
		"tags.paper": "tags.paper", "fault or parent": "fault or parent", "vqe": `name ~ "vqe" or owner ~ "vqe" or group ~ "vqe"`,
	} {
		if got := conditionsOf(text); !slices.Equal(got, []string{want}) {
			t.Errorf("%s is read as %v", text, got)
		}
	}
}
