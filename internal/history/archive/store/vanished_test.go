package store

import (
	"errors"
	"testing"
)

func TestAFolderThatIsEmptiedWhileItIsListedEndsItsListing(t *testing.T) {
	objects, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer objects.Close()
	if err := objects.Write(t.Context(), "files/job/claim", Bytes([]byte("x"))); err != nil {
		t.Fatal(err)
	}
	seen := 0
	err = objects.Walk(t.Context(), "files/job/", "", func(name string, _ func() int64) {
		seen++
		if err := errors.Join(objects.Delete(t.Context(), "files/job/"+name), objects.Delete(t.Context(), "files/job")); err != nil {
			t.Error(err)
		}
	})
	if err != nil || seen != 1 {
		t.Errorf("the listing gave %d names, and %v", seen, err)
	}
}
