package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/test/tier"
)

// served returns a bucket whose requests all go to a handler.
func served(t *testing.T, serve http.HandlerFunc) Store {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err == nil {
			serve(w, r)
		}
	}))
	t.Cleanup(server.Close)
	s, err := Open("s3://journal?region=us-east-1&use_path_style=true&endpoint=" + server.URL)
	noError(t, err)
	t.Cleanup(func() { noError(t, s.Close()) })
	return s
}

func refuse(w http.ResponseWriter, status int, code string) {
	http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
}

func TestAnUploadThatIsGivenUpLeavesNoParts(t *testing.T) {
	for _, cause := range []error{context.Canceled, errors.New("the log cannot be read")} {
		var aborts atomic.Int32
		stored := make(chan struct{}, 100)
		s := served(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Query().Has("uploads"):
				fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>")
			case r.Method == http.MethodPut:
				w.Header().Set("ETag", `"e"`)
				stored <- struct{}{}
			case r.Method == http.MethodDelete:
				aborts.Add(1)
				w.WriteHeader(http.StatusNoContent)
			default:
				t.Errorf("%v: the upload was completed", cause)
			}
		})
		ctx, cancel := context.WithCancel(t.Context())
		err := s.Write(ctx, "segment", func(to io.Writer) error {
			_, err := to.Write(make([]byte, 44<<20))
			if <-stored; errors.Is(cause, context.Canceled) {
				cancel()
				return err
			}
			return cause
		})
		if cancel(); !errors.Is(err, cause) || aborts.Load() != 1 {
			t.Errorf("%v: %d aborts, and the error %v", cause, aborts.Load(), err)
		}
	}
}

func TestACreationThatMeetsAnotherIsRepeated(t *testing.T) {
	const conflicts = 4
	for _, outcome := range []int{http.StatusOK, http.StatusPreconditionFailed} {
		var puts atomic.Int32
		s := served(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("If-None-Match") != "*" {
				t.Error("a creation has no condition")
			} else if puts.Add(1) <= conflicts {
				refuse(w, http.StatusConflict, "ConditionalRequestConflict")
			} else if outcome != http.StatusOK {
				refuse(w, outcome, "PreconditionFailed")
			}
		})
		if err := s.Create(t.Context(), "origin", []byte("x")); err != nil || puts.Load() != conflicts+1 {
			t.Errorf("ending with %d, after %d requests: %v", outcome, puts.Load(), err)
		}
	}
}

func TestAThrottledStoreIsNotSilent(t *testing.T) {
	tier.RealClock(t)
	// The SDK's three attempts together take longer than one may.
	s := served(t, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(answerWithin / 3)
		refuse(w, http.StatusServiceUnavailable, "SlowDown")
	})
	if err := s.Read(t.Context(), "origin", io.Discard); !refusedWith(err, "SlowDown") {
		t.Error(err)
	}
}

func TestEveryReadOfASilentStoreIsSoonGivenUp(t *testing.T) {
	tier.RealClock(t)
	s := served(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	ctx, cancel := context.WithTimeout(t.Context(), 2*answerWithin)
	defer cancel()
	var reads sync.WaitGroup
	for name, read := range map[string]func() (any, error){
		"an object": func() (any, error) { return nil, s.Read(ctx, "origin", io.Discard) },
		"a range":   func() (any, error) { return s.ReadRange(ctx, "segment", 1, 1) },
		"a listing": func() (any, error) { return s.List(ctx, "lane-0/") },
	} {
		reads.Go(func() {
			if _, err := read(); !errors.Is(err, silence{}) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	reads.Wait()
}

func TestOnlyTheStoresOwnWordMakesAnObjectMissing(t *testing.T) {
	s := served(t, func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == "gone" {
			refuse(w, http.StatusNotFound, "NoSuchKey")
		} else {
			w.WriteHeader(http.StatusNotFound)
		}
	})
	for _, key := range []string{"gone", "behind-a-proxy"} {
		if err := s.Read(t.Context(), key, io.Discard); err == nil || errors.Is(err, ErrMissing) != (key == "gone") {
			t.Errorf("%s: %v", key, err)
		}
	}
}

func TestOnlyTheStoresOwnWordMakesAnObjectDeleted(t *testing.T) {
	s := served(t, func(w http.ResponseWriter, r *http.Request) {
		switch key := path.Base(r.URL.Path); {
		case key == "behind-a-proxy":
			w.WriteHeader(http.StatusNotFound)
		case key != "there":
			refuse(w, http.StatusNotFound, key)
		case r.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		default:
			t.Errorf("a deletion sent %s", r.Method)
		}
	})
	for key, deleted := range map[string]bool{"there": true, "NoSuchKey": true, "NoSuchBucket": false, "behind-a-proxy": false} {
		if err := s.Delete(t.Context(), key); (err == nil) != deleted || errors.Is(err, ErrAbsent) != (key == "NoSuchBucket") {
			t.Errorf("%s: %v", key, err)
		}
	}
}

func TestAListingNeedsNoDates(t *testing.T) {
	s := served(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>origin</Key></Contents></ListBucketResult>")
	})
	if names, err := s.List(t.Context(), ""); err != nil || !slices.Equal(names, []string{"origin"}) {
		t.Error(names, err)
	}
}

func TestABucketThatIgnoresConditionsOrKeepsVersionsIsKnown(t *testing.T) {
	for _, odd := range []bool{false, true} {
		var writes atomic.Int64
		s := served(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				w.Header().Set("X-Amz-Version-Id", map[bool]string{false: "null", true: "1"}[odd])
				_, _ = w.Write([]byte{0})
			} else if writes.Add(1) > 1 && !odd {
				refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
			}
		})
		for range 2 {
			if err := CheckConditions(t.Context(), s); odd != errors.Is(err, ErrUnconditional) || !odd && err != nil {
				t.Errorf("conditions are ignored: %t; %v", odd, err)
			}
		}
		if versioned, err := Versioned(t.Context(), s, "key"); versioned != odd || err != nil {
			t.Errorf("versions are kept: %t; got %t, %v", odd, versioned, err)
		}
	}
}

func TestABucketWhoseVersionsAreSuspendedStillKeepsThem(t *testing.T) {
	for status, want := range map[string]bool{"": false, "<Status>Enabled</Status>": true, "<Status>Suspended</Status>": true} {
		s := served(t, func(w http.ResponseWriter, r *http.Request) {
			if strings.Trim(r.URL.Path, "/") != "journal" || !r.URL.Query().Has("versioning") {
				t.Errorf("it asks for %s", r.URL)
			}
			fmt.Fprint(w, "<VersioningConfiguration>", status, "</VersioningConfiguration>")
		})
		if versioned, err := HasHadVersions(t.Context(), s); versioned != want || err != nil {
			t.Errorf("with %q: %t, %v", status, versioned, err)
		}
	}
}
