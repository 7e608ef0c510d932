package gateway

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestNoInputDecodesToManyTimesItsSize(t *testing.T) {
	const size = 1 << 20
	empty := "[{}" + strings.Repeat(",{}", size/3-20) + "]"
	manifest := &reprisev1.JobSpec{ArgsJson: `{"script":{"format":3,"main":"a.py","files":` + empty + "}}"}
	notices := &reprisev1.Telemetry{Name: record.EndName, Value: jsonPayload(`{"notices":{"unkept":` + empty + "}}")}
	left := []byte(`{"files":` + empty + "}")
	for name, decode := range map[string]func(){
		"a manifest":           func() { record.ManifestOf(manifest) },
		"a script's end":       func() { record.Decode(notices) },
		"a list of left files": func() { _, _ = record.DecodeLeft(left, func(int) error { return nil }) },
		"an array's items": func() {
			_, _ = itemsOf(&reprisev1.SubmitRequest{ItemsJson: empty, Spec: &reprisev1.JobSpec{Array: new(reprisev1.Array)}})
		},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		decode()
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 16*size {
			t.Errorf("%s takes %d times its size", name, (after.TotalAlloc-before.TotalAlloc)/size)
		}
	}
}

func TestARequestIsChargedForWhatItDecodesTo(t *testing.T) {
	const files = 100_000
	ada := access.AsHolder(t.Context(), &journalpb.Token{User: "ada"})
	plain := bytes.Repeat([]byte{0x12, 0}, files)
	text := []byte(`{"files":[{}` + strings.Repeat(",{}", files) + "]}")
	framed := func(message []byte) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	}
	for contentType, body := range map[string][]byte{
		"application/proto": plain, "application/proto; note=json+grpc": plain, "application/JSON; charset=utf-8": append([]byte("\uFEFF"), text...),
		"application/grpc": framed(plain), "application/grpc-web+json": framed(text), "application/connect+proto": append(framed(nil), framed(plain)...),
	} {
		d, charged := newDoor(), 0
		request := httptest.NewRequestWithContext(ada, http.MethodPost, reprisev1connect.RepriseServiceKeepFilesProcedure, bytes.NewReader(body))
		request.Header.Set("Content-Type", contentType)
		d.guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			must(r.Body.Read(make([]byte, 1)))
			charged = d.total.price()
		})).ServeHTTP(httptest.NewRecorder(), request)
		if charged < 100*files || len(d.held) > 0 {
			t.Errorf("as %s, it is charged %d bytes, and afterwards %d", contentType, charged, d.total.price())
		}
	}
}

func TestOnlyARequestThatWouldFillANodeIsRefused(t *testing.T) {
	c := startCluster(t)
	job := submit(t, c.operator, echoProgram).Id
	flood := &reprisev1.KeepFilesRequest{Job: job, Files: slices.Repeat([]*reprisev1.FileLayout{{}}, 4_000_000)}
	if text := refused(t, connect.CodeResourceExhausted, c.operator, client.API.KeepFiles, flood); !strings.Contains(text, "split it") {
		t.Errorf("the refusal is %q", text)
	}
	// A batch may hold a whole burst of the smallest messages.
	burst := message(job, 1)
	burst.Messages = slices.Repeat(burst.Messages, rates[messages].burst)
	batch := &reprisev1.ChangeJobsRequest{Calls: []*reprisev1.JobCall{{Kind: &reprisev1.JobCall_Send{Send: burst}}}}
	if weight := inputs()[reprisev1connect.BatchServiceChangeJobsProcedure].Binary(must(proto.Marshal(batch))); weight > maxWeight {
		t.Errorf("a burst weighs %d", weight)
	}
}
