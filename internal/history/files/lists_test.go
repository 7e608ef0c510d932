package files

import (
	"bytes"
	"testing"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestTheListOfWhatAScriptLeftIsTakenBeyondTheQuota(t *testing.T) {
	c := newCluster(t, Config{Quota: 1})
	n, ended, list := c.nodes[0], alice, layoutOf(small)
	if ended.HasEnded = true; n.save(ended, small) == nil {
		t.Fatal("any file is taken")
	}
	list.Sha256 = record.LeftKey[:]
	_, err := n.keep(ended, list)
	c.must(err)
	c.must(n.Put(t.Context(), ended, int64(len(small)), bytes.NewReader(small)))
	if lacking, err := n.keep(ended, list); err != nil || len(lacking) > 0 {
		t.Fatalf("it lacks %d pieces, with the error %v", len(lacking), err)
	}
}
