package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/catalog"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestACatalogThatBelievesWrongFilesIsFound(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	w.misfile = func(fs disk.FS, p *past) {
		deleted := catalog.Delete(fs)
		table, err := runs.Open(fs, "catalog")
		if err = errors.Join(deleted, err); err == nil {
			wrong := runs.Row{Key: runs.Key{ID: 1}, Value: model.Marshal(&reprisev1.Job{Id: 2})}
			err = table.Write([]runs.Row{wrong}, runs.Mark{uint64(p.head.Chained), uint64(p.times[p.head.Chained-1])})
		}
		if err != nil {
			t.Error(err)
		}
	}
	if violations := w.run().Violations; !strings.Contains(fmt.Sprint(violations), "the catalog has job 1") {
		t.Errorf("the violations are %v", violations)
	}
}
