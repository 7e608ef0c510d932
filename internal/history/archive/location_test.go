package archive

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

func TestANewLocationHasNoPartThatIsIgnored(t *testing.T) {
	for location, want := range map[string]string{
		"s3://journal/cluster-a?region=r": "s3://journal?prefix=cluster-a/",
		"s3://key:secret@journal":         "credentials",
		"s3:///journal":                   "no bucket",
		"s3://journal?prefix=a#1/":        "%23",
		"s3://journal/?prefix=a/":         "",
		"/mnt/a#1":                        "",
	} {
		if err := CheckLocation(location); (err == nil) != (want == "") || err != nil && (!strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret")) {
			t.Errorf("%s: %v", location, err)
		}
	}
}

func TestAStoredPathStillMeansTheBucketsRoot(t *testing.T) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true"} {
		t.Setenv(name, value)
	}
	buckets := t.TempDir()
	root := filepath.Join(buckets, "journal")
	startReplica(t, root, historytest.NewScript(1, model.ControlLane, 0, lastEpoch, 100), replicaOptions{}).awaitCompacted(t)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := filepath.Join(buckets, filepath.Clean(r.URL.Path))
		if _, err := os.Stat(name); r.URL.Query().Has("list-type") {
			_, _ = w.Write([]byte("<ListBucketResult></ListBucketResult>"))
		} else if errors.Is(err, os.ErrNotExist) {
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		} else {
			http.ServeFile(w, r, name)
		}
	}))
	t.Cleanup(store.Close)
	const path = "/cluster-a?region=us-east-1&use_path_style=true&endpoint="
	restored := t.TempDir()
	for _, location := range []string{"s3://journal" + path + store.URL, restored} {
		kept, err := Open(location)
		noError(t, err)
		if location == restored {
			noError(t, kept.Begin(t.Context(), nil, &historypb.Origin{Archive: "s3://journal" + path + store.URL, Segments: []uint64{3}}))
		}
		_, err = kept.Summary(t.Context(), model.ControlLane, 2)
		noError(t, errors.Join(err, kept.Close()))
	}
	new(owner).start(t, "s3://empty"+path+store.URL, model.ControlLane).awaitProblem(t, "has a path")
}
