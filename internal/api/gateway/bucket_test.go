package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

// versionedBucket returns the location of one that lists nothing, and gives a version with whatever is read.
func versionedBucket(t *testing.T) string {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("list-type"):
			_, _ = w.Write([]byte("<ListBucketResult></ListBucketResult>"))
		case r.Header.Get("Range") == "bytes=0-0":
			w.Header().Set("X-Amz-Version-Id", "1")
			_, _ = w.Write([]byte{0})
		default:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	return "s3://journal?region=us-east-1&use_path_style=true&endpoint=" + server.URL
}

func TestABucketWithVersionsIsDeletedFromOnlyIfTheyMayStay(t *testing.T) {
	c := startClusterWith(t, nil, nil, func(c *testCluster) { c.archive = versionedBucket(t) })
	call(t, c.operator, client.API.Checkpoint, new(reprisev1.CheckpointRequest))
	move := new(reprisev1.MoveHorizonRequest)
	eventually(t, "a checkpoint to move to", func() bool {
		move.To = &reprisev1.MoveHorizonRequest_Epoch{Epoch: must(c.gateways[0].askHorizon(t.Context())).Epoch}
		moved, err := client.Call(t.Context(), c.operator, client.API.MoveHorizon, move)
		return err != nil || moved.Horizon.Epoch != 0
	})
	keep := &reprisev1.SetRetentionRequest{Retention: durationpb.New(time.Hour)}
	for _, mayStay := range []bool{false, true} {
		move.VersionsMayStay, keep.VersionsMayStay = mayStay, mayStay
		_, ofMove := client.Call(t.Context(), c.operator, client.API.MoveHorizon, move)
		_, ofKeep := client.Call(t.Context(), c.operator, client.API.SetRetention, keep)
		for _, err := range []error{ofMove, ofKeep} {
			if (err == nil) != mayStay || err != nil && !strings.Contains(err.Error(), "--versions-may-stay") {
				t.Errorf("versions may stay: %t; %v", mayStay, err)
			}
		}
		if h := must(c.operator.Horizon(t.Context())); !mayStay && (h.Epoch != 0 || h.Retention != nil) {
			t.Errorf("a refusal left %v", h)
		}
	}
}
