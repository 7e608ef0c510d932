package node

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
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

// The grid would take a command that has run for one that never began.
func TestATraceThatIsOverwrittenWithAnOlderOneIsNotBelieved(t *testing.T) {
	knownbug.Fails(t, "the older trace is believed")
	path, older := filepath.Join(t.TempDir(), "trace"), &journalpb.Started{Incarnation: 7, ThroughEpoch: 9}
	first, err := openTrace(path)
	if err != nil || first.Write(older) != nil {
		t.Fatalf("a new trace: %v", err)
	}
	content, err := os.ReadFile(path)
	if err != nil || first.Write(&journalpb.Started{Incarnation: 7, ThroughEpoch: 20}) != nil || first.file.Close() != nil || os.WriteFile(path, content, 0o600) != nil {
		t.Fatal("cannot put it back")
	}
	if next, err := openTrace(path); err == nil {
		defer next.file.Close()
		if proto.Equal(next.Left(), older) {
			t.Error("the older trace is believed")
		}
	}
}
