package script

import (
	"encoding/json"
	"testing"

	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestAContinuationKeepsTheShotsOfAnUnfinishedRow(t *testing.T) {
	knownbug.Fails(t, "asks for as much")
	remainder := func(replies ...string) string {
		requests := []json.RawMessage{[]byte(`{"first":0,"commands":[{"rows":2,"shots":10}]}`)}
		if _, err := salvage(replies, requests); err != nil {
			t.Fatal(err)
		}
		return string(requests[0])
	}
	const whole, half = `{"index":0,"row":0,"part":{}}`, `{"index":0,"row":1,"part":{},"more":true,"to":5}`
	if got := remainder(whole, half); got == remainder(whole) {
		t.Errorf("after half of a row, it asks for as much as before: %s", got)
	}
}
