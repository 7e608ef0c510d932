package gateway

import (
	"maps"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestARemovedNodesWordHidesNoGenuineOne(t *testing.T) {
	forged := &journalpb.Growth{Journals: 9, Certificate: []byte("removed")}
	genuine := &journalpb.Growth{Journals: 5, Certificate: []byte("member")}
	ofMember := func(growth *journalpb.Growth) bool { return growth != forged }

	shown := shownWords{}
	shown.add(forged)
	judged := maps.Clone(shown)
	shown.add(genuine)
	shown.add(&journalpb.Growth{Journals: 4, Certificate: genuine.Certificate})
	if got := shown.latest(ofMember); got != genuine {
		t.Errorf("beside a forged word, the latest is %v", got)
	}
	shown.forget(judged)
	if got := shown.latest(func(*journalpb.Growth) bool { return true }); got != genuine {
		t.Errorf("once the forged word is judged, the latest is %v", got)
	}
}
