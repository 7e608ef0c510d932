package node

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestATraceIsReadOnlyAfterItsWriterAndIfNobodyElseCouldWriteIt(t *testing.T) {
	path, started := filepath.Join(t.TempDir(), "trace"), &journalpb.Started{Incarnation: 7, ThroughEpoch: 9}
	first, err := openTrace(path)
	if err != nil || first.Left() != nil || first.Write(started) != nil {
		t.Fatalf("a new trace: %v, %v", first, err)
	}
	if _, err := openTrace(path); err == nil {
		t.Error("it was opened while its writer lived")
	}
	first.file.Close()
	for range 2 { // The first successor dies before it takes charge.
		next, err := openTrace(path)
		if err != nil || !proto.Equal(next.Left(), started) {
			t.Fatalf("a successor got %v, %v", next, err)
		}
		next.file.Close()
	}
	content, err := os.ReadFile(path)
	if err != nil || os.WriteFile(path+"2", content, 0o600) != nil {
		t.Fatal("cannot copy it")
	}
	if copied, err := openTrace(path + "2"); err != nil || copied.Left().Incarnation == started.Incarnation {
		t.Errorf("a copy was believed, or gave %v", err)
	}
	if err := os.Chmod(path, 0o666); err != nil {
		t.Fatal(err)
	}
	if _, err := openTrace(path); err == nil {
		t.Error("one that anybody may write was believed")
	}
}
