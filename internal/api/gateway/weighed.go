package gateway

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/platform/decoded"
)

// A request is charged for what it will decode to, before it is decoded and until it ends.
const (
	// maxWeight leaves room for more messages than a researcher may send at once.
	maxWeight = 96 << 20
	// A weight below smallWeight is covered by the price of its request.
	smallWeight = 4 << 10
	// In a stream and in gRPC, a message follows a byte of flags and its length.
	envelopeBytes = 5
)

// inputs has the shape of each method's request, by its path.
var inputs = sync.OnceValue(func() map[string]*decoded.Shape {
	shapes := map[string]*decoded.Shape{}
	protoregistry.GlobalFiles.RangeFilesByPackage(reprisev1.File_reprise_v1_api_proto.Package(), func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			service := file.Services().Get(s)
			for m := range service.Methods().Len() {
				method := service.Methods().Get(m)
				shapes[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] = decoded.OfMessage(method.Input())
			}
		}
		return true
	})
	return shapes
})

// holdDecoded returns how many decodedBytes it has added to the caller's load.
func (d *door) holdDecoded(caller access.Caller, weight int) (held int, err error) {
	if weight < smallWeight {
		return 0, nil
	} else if weight > maxWeight {
		return 0, refuse(connect.CodeResourceExhausted, "the request's lists would take %d MiB of memory, and the limit is %d; split it", weight>>20, maxWeight>>20)
	} else if err := d.hold(caller, decodedBytes, weight); err != nil {
		return 0, err
	}
	return weight, nil
}

func (d *door) releaseDecoded(caller access.Caller, held int) {
	if held > 0 {
		d.release(caller, decodedBytes, held)
	}
}

// weighBody counts all the messages in a body, since Connect decodes a second before it refuses that.
func weighBody(shape *decoded.Shape, contentType string, body []byte) (weight int) {
	mediaType, _, _ := strings.Cut(strings.ToLower(contentType), ";")
	weigh := shape.Binary
	if strings.Contains(mediaType, "json") {
		weigh = shape.JSON
	}
	if !strings.Contains(mediaType, "grpc") && !strings.Contains(mediaType, "connect+") {
		return weigh(body)
	}
	for len(body) >= envelopeBytes {
		end := min(envelopeBytes+int(binary.BigEndian.Uint32(body[1:])), len(body))
		weight, body = weight+weigh(body[envelopeBytes:end]), body[end:]
	}
	return weight
}

var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// weighedBody gives out no byte until all of them have come and have been paid for.
type weighedBody struct {
	*countedBody
	shape       *decoded.Shape
	contentType string
	weight      int
	// unread is nil before the first read, and once it is empty. After it comes end.
	unread *bytes.Buffer
	end    error
}

// weighed returns the body for a request's handler, and what to call when that has ended.
func weighed(r *http.Request, body *countedBody) (_ io.ReadCloser, release func()) {
	shape := inputs()[r.URL.Path]
	if shape == nil {
		return body, func() {}
	}
	b := &weighedBody{countedBody: body, shape: shape, contentType: r.Header.Get("Content-Type")}
	return b, func() { b.door.releaseDecoded(b.caller, b.weight) }
}

func (b *weighedBody) Read(p []byte) (int, error) {
	if b.end == nil {
		b.unread = bodyBuffers.Get().(*bytes.Buffer)
		if b.end = b.fill(); b.end != io.EOF { //nolint:errorlint // It is not wrapped.
			b.unread = nil
		}
	}
	if b.unread == nil {
		return 0, b.end
	}
	n, _ := b.unread.Read(p)
	if b.unread.Len() == 0 {
		if b.unread.Reset(); b.unread.Cap() <= 4*largeRequest {
			bodyBuffers.Put(b.unread)
		}
		b.unread = nil
	}
	return n, nil
}

// fill returns io.EOF if the request may be decoded.
func (b *weighedBody) fill() error {
	const most = MaxRequestBytes + envelopeBytes
	size, err := b.unread.ReadFrom(io.LimitReader(b.countedBody, most+1))
	if err != nil {
		return err
	} else if size > most {
		// Otherwise a caller who is still sending may see only that the connection has closed, and not why.
		_, _ = io.Copy(io.Discard, b.countedBody)
		return refuse(connect.CodeResourceExhausted, "the request is larger than the limit of %d bytes; split it", MaxRequestBytes)
	}
	if b.weight, err = b.door.holdDecoded(b.caller, weighBody(b.shape, b.contentType, b.unread.Bytes())); err != nil {
		return unexamined(err)
	}
	return io.EOF
}
