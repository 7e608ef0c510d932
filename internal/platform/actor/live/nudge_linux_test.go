package live

import (
	"testing"
	"time"
)

func TestOnlyAShortWaitSetsATimerThatGoPolls(t *testing.T) {
	var n nudger
	defer n.close()
	if n.after(time.Second); n.file != nil {
		t.Fatal("a long wait took a kernel timer")
	}
	for range 3 {
		n.after(200 * time.Microsecond)
		// Only a file that the runtime polls takes a deadline.
		if err := n.file.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
			t.Fatal(err)
		}
		if _, err := n.file.Read(make([]byte, 8)); err != nil {
			t.Fatal(err)
		}
	}
}
