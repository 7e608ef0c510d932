package web_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/client"
)

const whoAmI = "/reprise.v1.RepriseService/WhoAmI"

// post returns the status and the body of an answer. Headers are pairs of name and value.
func post(t *testing.T, url, bearer, body string, headers ...string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	must(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + bearer}}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(answer)
}

func secretOf(link string) string {
	_, secret, _ := strings.Cut(link, "#key=")
	return secret
}

func redeem(t *testing.T, url, link string) string {
	t.Helper()
	_, answer := post(t, url+"/session", secretOf(link), "")
	var opened struct{ Session string }
	if err := json.Unmarshal([]byte(answer), &opened); err != nil || opened.Session == "" {
		t.Fatalf("got %s", answer)
	}
	return opened.Session
}

func TestTheProxyLetsInOnlyItsOwnPage(t *testing.T) {
	c := startCluster(t)
	proxy, url := startProxy(t, c.Client.As("ada"))
	link, port := proxy.Link(), url[strings.LastIndex(url, ":"):]
	session := redeem(t, url, link)
	for _, test := range []struct {
		name, path, bearer, body string
		headers                  []string
		want                     int
	}{
		{"the page", whoAmI, session, "{}", []string{"Origin", url}, http.StatusOK},
		{"a used link", "/session", secretOf(link), "", nil, http.StatusUnauthorized},
		{"no session", whoAmI, "", "{}", nil, http.StatusUnauthorized},
		{"a link as a session", whoAmI, secretOf(proxy.Link()), "{}", nil, http.StatusUnauthorized},
		{"another host name", whoAmI, session, "{}", []string{"Host", "other.test" + port}, http.StatusForbidden},
		{"another origin", whoAmI, session, "{}", []string{"Origin", "http://other.test" + port}, http.StatusForbidden},
		{"another local port", "/session", secretOf(proxy.Link()), "", []string{"Origin", "http://127.0.0.1:1"}, http.StatusForbidden},
		{"a change", "/reprise.v1.RepriseService/Submit", session, "{}", nil, http.StatusNotFound},
		{"a new token", "/reprise.v1.RepriseService/CreateToken", session, "{}", nil, http.StatusNotFound},
		{"a huge request", whoAmI, session, strings.Repeat(" ", 100<<10) + "{}", nil, http.StatusTooManyRequests},
	} {
		if status, answer := post(t, url+test.path, test.bearer, test.body, test.headers...); status != test.want {
			t.Errorf("%s: got %d %s, want %d", test.name, status, answer, test.want)
		}
	}
	if _, answer := post(t, url+whoAmI, redeem(t, url, proxy.Link()), "{}", client.UserHeader, "grace"); !strings.Contains(answer, `"ada"`) {
		t.Errorf("a browser chose its user: %s", answer)
	}
}

func TestTheProxyPassesOverADeadNode(t *testing.T) {
	c := startCluster(t)
	// This node's certificate is not the cluster's, so no call to it succeeds.
	dead := httptest.NewTLSServer(http.NotFoundHandler())
	defer dead.Close()
	config := c.Client.Config()
	config.Endpoints = append([]string{dead.URL}, config.Endpoints...)
	api, err := client.New(config)
	must(t, err)
	defer api.Close()
	proxy, url := startProxy(t, api)
	session := redeem(t, url, proxy.Link())
	if status, answer := post(t, url+whoAmI, session, "{}"); status != http.StatusOK {
		t.Fatalf("got %d %s", status, answer)
	}
	c.Stop(c.Nodes()...)
	if status, answer := post(t, url+whoAmI, session, "{}"); status != http.StatusServiceUnavailable || !strings.Contains(answer, "no journal node answers") {
		t.Fatalf("got %d %s", status, answer)
	}
}
