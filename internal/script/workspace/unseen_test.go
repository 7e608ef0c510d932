package workspace

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileThatShrinksWhileItIsCopiedEndsThere(t *testing.T) {
	const size = 1 << 20
	for _, left := range []int{0, 5, size - 1, size} {
		file, err := os.Create(filepath.Join(t.TempDir(), "log"))
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteString(strings.Repeat("x", size))
		source, release := readUnseen(file, size)
		err = cmp.Or(err, file.Truncate(int64(left)))
		got, unread := io.ReadAll(source)
		if release(); cmp.Or(err, unread, file.Close()) != nil || string(got) != strings.Repeat("x", left) {
			t.Errorf("%d bytes of %d were read: %v, %v", len(got), left, err, unread)
		}
	}
}
