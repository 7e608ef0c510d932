package archive

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"

	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/platform/ports"
	"github.com/reprise-grid/reprise/test/tier"
)

// startSeaweed runs SeaweedFS on loopback, and returns the address of its S3 API.
func startSeaweed(t *testing.T) string {
	tier.RealClock(t)
	binary, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS is not installed: put weed on the PATH")
	}
	dir := t.TempDir()
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": filepath.Join(dir, "none"), "AWS_SHARED_CREDENTIALS_FILE": filepath.Join(dir, "none"),
	} {
		t.Setenv(name, value)
	}
	args := []string{
		"server", "-s3", "-dir=" + dir, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(dir, "filer"), "-s3.localSocket=" + filepath.Join(dir, "s3"),
	}
	flags := strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc")
	addresses, err := ports.Free(len(flags))
	if err != nil {
		t.Fatal(err)
	}
	var numbers []string
	for i, flag := range flags {
		numbers = append(numbers, strings.TrimPrefix(addresses[i], "127.0.0.1:"))
		args = append(args, "-"+flag+"="+numbers[i])
	}
	var output bytes.Buffer
	server := exec.Command(binary, args...)
	server.Dir, server.Stdout, server.Stderr = dir, &output, &output
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = server.Process.Kill()
		// SeaweedFS names further sockets after its ports, and has no flag to move them.
		for _, port := range numbers {
			sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-grpc-%s.sock", port))
			for _, socket := range sockets {
				os.Remove(socket)
			}
		}
		if _ = server.Wait(); t.Failed() {
			t.Log(output.String())
		}
	})
	return addresses[0]
}

func bucketURL(bucket, address string) string {
	return "s3://" + bucket + "?region=us-east-1&use_path_style=true&endpoint=http://" + address
}

func createBucket(t *testing.T, name, address string) string {
	a, err := Open(bucketURL(name, address))
	if err != nil {
		t.Fatal(err)
	}
	bucket, err := blob.OpenBucket(t.Context(), a.Location())
	var client *s3.Client
	if err != nil || !bucket.As(&client) {
		t.Fatal(err)
	}
	defer bucket.Close()
	historytest.Eventually(t, "SeaweedFS to start", func() bool {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name}, func(o *s3.Options) { o.RetryMaxAttempts = 1 })
		return err == nil
	})
	return a.Location()
}

func TestSeaweedFS(t *testing.T) {
	address := startSeaweed(t)
	t.Run("round trip", func(t *testing.T) { checkRoundTrip(t, createBucket(t, "sound", address)) })
	shared := createBucket(t, "shared", address)
	t.Run("lineages", func(t *testing.T) { checkLineages(t, shared+"&prefix=cluster-a/") })
	t.Run("rolls", func(t *testing.T) { checkRolls(t, shared+"&prefix=rolls/") })
	t.Run("copies", func(t *testing.T) { checkCopies(t, shared+"&prefix=copies/") })

	t.Run("objects of many parts", func(t *testing.T) {
		script := historytest.NewScript(1, 1, 0, 30, 300<<10)
		r := startReplica(t, createBucket(t, "large", address), script, replicaOptions{})
		historytest.Eventually(t, "the log to shrink", func() bool { return r.first() > 1 })
		if receipt, _, err := r.Archive.receipt(t.Context(), segmentID{1, 0}); err != nil || len(receipt.Frames) < 3 {
			t.Fatalf("got receipt %v, %v", receipt, err)
		}
		script.Check(t, r.Index, 1, 30, script.Cell(3))
	})

	t.Run("a store that returns other bytes gets no receipt", func(t *testing.T) {
		createBucket(t, "faulty", address)
		var mended atomic.Bool
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
		proxy.ModifyResponse = func(response *http.Response) error {
			if mended.Load() || response.Request.Method != http.MethodGet || response.StatusCode != http.StatusOK {
				return nil
			}
			body, err := io.ReadAll(response.Body)
			if err == nil {
				body[len(body)/2] ^= 1
			}
			// Without the store's own checksum, only reading back can notice.
			for name := range response.Header {
				if strings.HasPrefix(name, "X-Amz-Checksum") {
					response.Header.Del(name)
				}
			}
			response.Body = io.NopCloser(bytes.NewReader(body))
			return err
		}
		front := httptest.NewServer(proxy)
		t.Cleanup(front.Close)
		r := startReplica(t, bucketURL("faulty", front.Listener.Addr().String()), historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
		r.awaitProblem(t, "returned other bytes")
		mended.Store(true)
		r.awaitCompacted(t)
		r.checkAnswers(t)
	})
}
