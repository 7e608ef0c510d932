package gateway

import (
	"slices"
	"testing"
)

func TestThePageReadsAFieldAloneAsACondition(t *testing.T) {
	for text, want := range map[string]string{
		"tags.paper": "tags.paper", "fault or parent": "fault or parent", "vqe": `name ~ "vqe" or owner ~ "vqe" or group ~ "vqe"`,
		"mol=H2 O": `"tags.mol" = "H2 O"`, "state=failed": "state=failed", "mol=H2 and id>3": "mol=H2 and id>3",
	} {
		if got := conditionsOf(text); !slices.Equal(got, []string{want}) {
			t.Errorf("%s is read as %v", text, got)
		}
	}
}
