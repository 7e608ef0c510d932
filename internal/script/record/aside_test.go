package record

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestALongRecordKeepsItsAnswersOutOfMemory(t *testing.T) {
	for folder, most := range map[string]int{t.TempDir(): heldBytes, "/no/such/folder": 2 * heldBytes} {
		t.Setenv("TMPDIR", folder)
		r := &Record{aside: new(aside)}
		answerOf := func(i int) string { return fmt.Sprintf(`"%d%s"`, i, strings.Repeat("x", 100_000)) }
		for i := range 200 {
			text, _ := json.Marshal(Entry{Op: OpStep, Answer: answerOf(i)})
			if err := r.addTelemetry(EntryName, &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: string(text)}}); err != nil {
				t.Fatal(err)
			}
		}
		held := 0
		for i, e := range r.Entries {
			if answer, err := r.AnswerOf(t.Context(), &e); err != nil || string(answer) != answerOf(i) {
				t.Fatalf("entry %d has %.20s: %v", i, answer, err)
			}
			held += len(e.Answer)
		}
		if held > most {
			t.Errorf("%d bytes are in memory", held)
		}
	}
}
