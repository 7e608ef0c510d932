package web

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/serving"
)

// maxRequestBytes is far more than any request of the page.
const maxRequestBytes = 64 << 10

const silence = "no journal node answers; check that the cluster is up: "

// forwarded lists the methods that the page calls, besides GetCluster. None changes anything, so a
// browser's session cannot be used to start a job or to make a token.
var forwarded = []string{
	reprisev1connect.RepriseServiceWhoAmIProcedure,
	reprisev1connect.RepriseServiceGetJobProcedure,
	reprisev1connect.RepriseServiceListDevicesProcedure,
	reprisev1connect.RepriseServiceListFaultsProcedure,
	reprisev1connect.RepriseServiceListUsageProcedure,
	reprisev1connect.RepriseServiceListSharesProcedure,
	reprisev1connect.RepriseServiceReplayJobProcedure,
	reprisev1connect.RepriseServiceInspectProcedure,
	reprisev1connect.RepriseServiceWhyProcedure, reprisev1connect.RepriseServiceGetScriptProcedure,
	reprisev1connect.RepriseServiceWhatIfProcedure,
	reprisev1connect.ViewServiceSearchJobsProcedure,
	reprisev1connect.ViewServiceGetCalendarProcedure,
	reprisev1connect.ViewServiceGetTimelineProcedure,
	reprisev1connect.ViewServiceListEventsProcedure,
}

// Proxy serves the page on loopback, and passes its calls to a cluster as one client.
//
// Other users and other sites can reach loopback too. So a browser must first trade the
// secret in a Link for the session key, which it then sends as a bearer token. A cookie
// would not do, since a browser sends it to every port of the host.
type Proxy struct {
	port   string
	used   func()
	routes *http.ServeMux

	mu      sync.Mutex
	secret  string
	session session
}

// session is what all browsers that are signed in share, until one signs out.
type session struct {
	key   string
	lasts context.Context
	end   context.CancelFunc
}

func newSession() session {
	lasts, end := context.WithCancel(context.Background())
	return session{rand.Text(), lasts, end}
}

// NewProxy returns the handler for a listener on that port of 127.0.0.1.
// It calls used each time that a link has been used up.
func NewProxy(api *client.Client, port int, used func()) *Proxy {
	p := &Proxy{port: fmt.Sprint(port), session: newSession(), secret: rand.Text(), used: used, routes: http.NewServeMux()}
	forward := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.Host, r.Out.Header = "", http.Header{"Content-Type": r.In.Header["Content-Type"]}
		},
		Transport: &failover{api: api}, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			if _, large := errors.AsType[*http.MaxBytesError](err); large {
				refuse(w, r, connect.CodeResourceExhausted, "the request is too large")
			} else {
				refuse(w, r, connect.CodeUnavailable, silence+err.Error())
			}
		},
	}
	for _, procedure := range forwarded {
		p.routes.Handle("POST "+procedure, p.inSession(http.MaxBytesHandler(forward, maxRequestBytes)))
	}
	const status = reprisev1connect.RepriseServiceGetClusterProcedure // which may take the answers of several nodes
	p.routes.Handle("POST "+status, p.inSession(connect.NewUnaryHandlerSimple(status, surveyor(api), serving.Options(maxRequestBytes))))
	p.routes.HandleFunc("POST /session", p.openSession)
	p.routes.Handle("POST /session/end", p.inSession(http.HandlerFunc(p.endSession)))
	p.routes.Handle("/", Page())
	return p
}

func surveyor(api *client.Client) func(context.Context, *reprisev1.GetClusterRequest) (*reprisev1.GetClusterResponse, error) {
	api = api.RetryingFor(time.Second)
	return func(ctx context.Context, request *reprisev1.GetClusterRequest) (*reprisev1.GetClusterResponse, error) {
		status, err := api.Cluster(ctx, request)
		if err != nil && !connect.IsWireError(err) {
			err = connect.NewError(connect.CodeUnavailable, errors.New(silence+err.Error()))
		}
		return status, err
	}
}

// Link returns an address that lets one browser in. Its secret is in the fragment, which is never sent or logged.
func (p *Proxy) Link() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return "http://127.0.0.1:" + p.port + "/#key=" + p.secret
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Another host name means that a site has pointed its own at loopback.
	host, port, _ := net.SplitHostPort(r.Host)
	origin := r.Header.Get("Origin")
	if host != "127.0.0.1" && host != "localhost" || port != p.port || origin != "" && origin != "http://"+r.Host {
		http.Error(w, "only the page at http://127.0.0.1:"+p.port+" may call this", http.StatusForbidden)
		return
	}
	p.routes.ServeHTTP(w, r)
}

func carries(r *http.Request, secret string) bool {
	return subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+secret)) == 1
}

func (p *Proxy) openSession(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	valid, key := carries(r, p.secret), p.session.key
	if valid {
		p.secret = rand.Text()
	}
	p.mu.Unlock()
	if !valid {
		refuse(w, r, connect.CodeUnauthenticated, "this link has been used; open the latest that `reprise web` printed")
		return
	}
	p.used()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]string{"session": key}) // It fails only if the browser has gone.
}

func (p *Proxy) endSession(http.ResponseWriter, *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.session.end()
	p.session = newSession()
}

func (p *Proxy) inSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.mu.Lock()
		current := p.session
		p.mu.Unlock()
		if !carries(r, current.key) {
			refuse(w, r, connect.CodeUnauthenticated, "this browser is not signed in; open the latest link that `reprise web` printed")
			return
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(current.lasts, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func refuse(w http.ResponseWriter, r *http.Request, code connect.Code, message string) {
	_ = connect.NewErrorWriter().Write(w, r, connect.NewError(code, errors.New(message))) // It fails only if the browser has gone.
}

// failover tries each journal node in turn, starting with the last that answered.
type failover struct {
	api  *client.Client
	last atomic.Int32
}

func (f *failover) RoundTrip(r *http.Request) (response *http.Response, err error) {
	var body []byte
	if r.Body != nil {
		if body, err = io.ReadAll(r.Body); err != nil {
			return nil, err
		}
	}
	endpoints, first := f.api.Config().Endpoints, int(f.last.Load())
	for i := range endpoints {
		at, attempt := (first+i)%len(endpoints), r.Clone(r.Context())
		if attempt.URL, err = url.Parse(strings.TrimRight(endpoints[at], "/") + r.URL.Path); err != nil {
			return nil, err
		}
		attempt.Body = io.NopCloser(bytes.NewReader(body))
		if response, err = f.api.HTTP().Transport.RoundTrip(attempt); err != nil {
			continue
		}
		if response.StatusCode != http.StatusServiceUnavailable || i == len(endpoints)-1 {
			f.last.Store(int32(at))
			return response, nil
		}
		_ = response.Body.Close()
	}
	return nil, err
}
