package lineages

import (
	"errors"
	"strings"
)

// weather is how an archive behaves.
type weather string

const (
	sound     weather = "sound"
	flaky     weather = "flaky"
	down      weather = "down"
	unmounted weather = "unmounted"
	// unset says that the nodes are started without the setting.
	unset weather = "unset"
)

var errStore = errors.New("the simulated store fails")

func (kind weather) setting() string {
	if kind == unset {
		return ""
	}
	return archiveSetting
}

// during has the site's archive behave so for a while. Whatever the weather, a node may write only its own lineage's objects, and notices.
func (w *world) during(kind weather, act func()) {
	objects := w.site.store
	objects.SetFault(func(key string, writes bool) (bool, error) {
		own := strings.HasPrefix(key, "lineage-"+w.writer+"/") || strings.HasPrefix(key, "notices-") || key == "cluster"
		w.expect(!writes || own, Apart, "a node of lineage %q writes %s", w.writer, key)
		w.expect(!writes || kind != unmounted, Apart, "%s is written beneath the mount", key)
		if kind == down || kind == flaky && w.oneIn(30) {
			return kind == flaky && w.oneIn(2), errStore
		}
		return false, nil
	})
	defer objects.SetFault(nil)
	if kind == unmounted {
		defer objects.SetObjects(objects.Objects())
		objects.SetObjects(nil)
	}
	if kind != sound {
		w.note("archive_faults", "archive", kind)
	}
	act()
}
