package store

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
)

// answerWithin is how long S3 may take to begin an answer. The rest of a large object may take much longer.
const answerWithin = 5 * time.Second

// connections is how many are kept open to a bucket.
const connections = 64

// TinyAtOnce is how many requests are worth making at once that are all round trip, and hold no large buffer.
func TinyAtOnce(s Store) int {
	if m, inMemory := s.(*Memory); inMemory && m.roundTrip.Load() > 0 {
		return connections
	} else if _, isBucket := s.(*bucket); isBucket {
		return connections
	}
	return s.Width()
}

// silence is the error of a request that got no answer, as when its packets are dropped.
type silence struct{}

func (silence) Error() string { return "no answer within " + answerWithin.String() }

// RetryableError keeps the SDK from waiting that long again.
func (silence) RetryableError() bool { return false }

func tune(o *s3.Options) {
	if built, ok := o.HTTPClient.(*awshttp.BuildableClient); ok {
		o.HTTPClient = built.WithTransportOptions(func(t *http.Transport) { t.MaxIdleConnsPerHost = connections })
	}
	o.HTTPClient = promptClient{meteredClient{o.HTTPClient}}
	// The SDK would log every read that comes without a checksum of the store's. All that is read has one of the archive's.
	o.DisableLogOutputChecksumValidationSkipped = true
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		return errors.Join(stack.Initialize.Add(middleware.InitializeMiddlewareFunc("abortAnyway", abortAnyway), middleware.Before),
			stack.Initialize.Add(middleware.InitializeMiddlewareFunc("deleteUnseen", deleteUnseen), middleware.Before),
			stack.Initialize.Add(middleware.InitializeMiddlewareFunc("dateListing", dateListing), middleware.Before))
	})
}

// meteredClient counts the bytes as they travel, since the library takes in a whole object before it sends any.
type meteredClient struct{ s3.HTTPClient }

func (c meteredClient) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if request.Body != nil && request.Body != http.NoBody {
		request = request.WithContext(ctx)
		request.Body = meteredBody{request.Body, ctx}
	}
	response, err := c.HTTPClient.Do(request)
	if err == nil {
		response.Body = meteredBody{response.Body, ctx}
	}
	return response, err
}

// promptClient limits each attempt at a read or a listing, so that the SDK's rests after a refusal do not count as silence.
type promptClient struct{ s3.HTTPClient }

func (c promptClient) Do(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodGet {
		return c.HTTPClient.Do(request)
	}
	// The body is read under this context after the call, so it lasts as long as the caller's.
	ctx, cancel := context.WithCancelCause(request.Context())
	defer time.AfterFunc(answerWithin, func() { cancel(silence{}) }).Stop()
	response, err := c.HTTPClient.Do(request.WithContext(ctx))
	if err != nil && errors.Is(context.Cause(ctx), silence{}) {
		err = silence{}
	}
	return response, err
}

// abortAnyway has S3 drop the parts of an upload that was cancelled. The SDK would ask that under the cancelled context.
func abortAnyway(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
	if _, aborts := in.Parameters.(*s3.AbortMultipartUploadInput); aborts {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), answerWithin)
		defer cancel()
	}
	return next.HandleInitialize(ctx, in)
}

// dateListing gives a date to each listed object that lacks one, since the library would panic.
func dateListing(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
	out, metadata, err := next.HandleInitialize(ctx, in)
	if listing, lists := out.Result.(*s3.ListObjectsV2Output); lists && err == nil {
		for i, object := range listing.Contents {
			listing.Contents[i].LastModified = cmp.Or(object.LastModified, new(time.Time))
		}
	}
	return out, metadata, err
}
