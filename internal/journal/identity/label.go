package identity

import (
	"errors"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// No peer can tell a journal node which lineage its log is of. So that is also the name of an empty file, which has no bytes to be damaged.
const labelPrefix = "lineage-"

// readLabel returns "" for a folder that has none, as those of the root lineage may not.
func readLabel(files disk.FS) (lineage string, _ error) {
	names, err := files.List(".")
	if at := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, labelPrefix) }); at >= 0 {
		lineage = strings.TrimPrefix(names[at], labelPrefix)
	}
	return lineage, err
}

func writeLabel(files disk.FS, lineage string) error {
	switch old, err := readLabel(files); {
	case err != nil || old == lineage:
		return err
	case lineage == "":
		return files.Remove(labelPrefix + old)
	case old != "":
		return files.Rename(labelPrefix+old, labelPrefix+lineage)
	}
	file, err := files.Create(labelPrefix + lineage)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
