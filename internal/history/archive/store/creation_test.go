package store

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/test/tier"
)

const creators, contested, creationGap = 4, 400, 5 * time.Millisecond

// Several nodes create one object in a folder at the same time. All must read back the same one.
func TestProcessesAgreeOnAnObjectThatIsCreatedOnce(t *testing.T) {
	tier.RealClock(t)
	if role := strings.Split(os.Getenv("ARCHIVE_CREATOR"), "\n"); len(role) == 3 {
		createInStep(t, role[0], role[1], role[2])
		return
	}
	folder, start := t.TempDir(), fmt.Sprint(time.Now().Add(time.Second).UnixNano())
	read := make([][]string, creators)
	var writers sync.WaitGroup
	for i := range read {
		writers.Go(func() {
			writer := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
			writer.Env = append(os.Environ(), fmt.Sprintf("ARCHIVE_CREATOR=%s\n%d\n%s", folder, i+1, start))
			output, err := writer.Output()
			if read[i] = strings.Fields(string(output)); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	if writers.Wait(); t.Failed() {
		return
	}
	disputed := 0
	for object := range contested {
		for _, other := range read[1:] {
			if other[object] != read[0][object] {
				disputed++
				break
			}
		}
	}
	if disputed > 0 {
		t.Errorf("for %d of %d objects, two writers were given different contents as the stored one", disputed, contested)
	}
}

func createInStep(t *testing.T, folder, name, start string) {
	begin, _ := strconv.ParseInt(start, 10, 64)
	a, err := Open(folder)
	for object := 0; object < contested && err == nil; object++ {
		time.Sleep(time.Until(time.Unix(0, begin).Add(time.Duration(object) * creationGap)))
		key := strconv.Itoa(object)
		err = errors.Join(a.Create(t.Context(), key, []byte(name+"\n")), a.Read(t.Context(), key, os.Stdout))
	}
	if err != nil {
		t.Fatal(err)
	}
}
