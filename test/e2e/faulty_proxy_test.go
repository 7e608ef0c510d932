package e2e

import (
	"bytes"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/test/drawn"
)

// What can become of one attempt of a Send, besides a refusal with any code.
const (
	passed      = "passed"
	lostRequest = "lost request"
	lostAnswer  = "lost answer"
	// A delayed request breaks off, and reaches the cluster after some later ones.
	delayed = "delayed"
	// These last until the call has given up. In the second, every attempt is saved.
	blackout, deafness = "blackout", "deafness"
	// The caller is interrupted once the request is saved, or before that.
	interrupted, interruptedEarly = "interrupted", "interrupted early"
)

var mishaps = []string{lostRequest, lostAnswer, delayed, blackout, deafness, interrupted, interruptedEarly}

// Every request with a message that names one of these codes gets it, as no retry can help.
var hopeless = []connect.Code{connect.CodeInvalidArgument, connect.CodeResourceExhausted}

// faultyProxy stands between a client and a cluster, and draws a fate for each attempt of a Send.
type faultyProxy struct {
	config client.Config
	next   http.Handler

	mu        sync.Mutex
	random    *rand.Rand
	codes     []connect.Code
	lasting   string
	calm      bool
	interrupt func()
	late      []*http.Request
	drawn     drawn.Kinds
}

func newFaultyProxy(t *testing.T, cluster *client.Client, random *rand.Rand, codes []connect.Code) *faultyProxy {
	next := httputil.NewSingleHostReverseProxy(must(url.Parse(cluster.Endpoints()[0]))(t))
	next.Transport, next.ErrorLog = cluster.HTTP().Transport, log.New(io.Discard, "", 0)
	p := &faultyProxy{config: cluster.Config(), next: next, random: random, codes: codes, drawn: drawn.Kinds{}}
	server := httptest.NewUnstartedServer(p)
	server.EnableHTTP2, server.Config.ErrorLog = true, next.ErrorLog
	server.StartTLS()
	t.Cleanup(server.Close)
	p.config.Endpoints, p.config.CA = []string{server.URL}, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	return p
}

// beginCall ends what lasted for the call before, and lets some delayed requests arrive. When it is calm, all do.
func (p *faultyProxy) beginCall(calm bool, interrupt func()) {
	p.mu.Lock()
	var due []*http.Request
	if p.lasting, p.calm, p.interrupt = "", calm, interrupt; calm || p.random.IntN(3) == 0 {
		due, p.late = p.late, nil
	}
	p.mu.Unlock()
	for _, request := range due {
		p.next.ServeHTTP(httptest.NewRecorder(), request)
	}
}

func (p *faultyProxy) draw(body []byte) (fate string, interrupt func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch n := p.random.IntN(10); {
	case p.lasting != "":
		fate = p.lasting
	case p.calm || n < 4:
		fate = passed
	case n < 7:
		fate = mishaps[p.random.IntN(len(mishaps))]
	default:
		fate = p.codes[p.random.IntN(len(p.codes))].String()
	}
	if fate == blackout || fate == deafness {
		p.lasting = fate
	}
	for _, code := range hopeless {
		if bytes.Contains(body, []byte(code.String())) {
			fate = code.String()
		}
	}
	p.drawn[fate]++
	return fate, p.interrupt
}

func (p *faultyProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasSuffix(r.URL.Path, ".Pipe") { // As behind a load balancer that cannot carry one.
		panic(http.ErrAbortHandler)
	} else if !strings.HasSuffix(r.URL.Path, "/Send") {
		p.next.ServeHTTP(w, r)
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	onward, _ := http.NewRequest(r.Method, r.URL.Path, bytes.NewReader(body)) //nolint:noctx // It outlives its caller.
	onward.Header = r.Header.Clone()
	var code connect.Code
	switch fate, interrupt := p.draw(body); fate {
	case passed:
		p.next.ServeHTTP(w, onward)
		return
	case lostRequest, blackout:
	case lostAnswer, deafness:
		p.next.ServeHTTP(httptest.NewRecorder(), onward)
	case delayed:
		p.mu.Lock()
		p.late = append(p.late, onward)
		p.mu.Unlock()
	case interrupted:
		p.next.ServeHTTP(httptest.NewRecorder(), onward)
		interrupt()
	case interruptedEarly:
		interrupt()
	default:
		_ = code.UnmarshalText([]byte(fate)) // It was drawn from codes.
		if code == connect.CodeInternal || code == connect.CodeUnknown {
			p.next.ServeHTTP(httptest.NewRecorder(), onward) // These can come at any point.
		}
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(code, errors.New("planted")))
		return
	}
	panic(http.ErrAbortHandler)
}
