package access

import (
	"net/http"
	"strings"

	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// Likely returns at once whose request it is by the tokens as last known. That is only for charging it while it waits to be authenticated.
func (t *Tokens) Likely(header http.Header) (Caller, bool) {
	_, token, _ := strings.Cut(header.Get("Authorization"), " ")
	token, _ = pki.SplitBearer(token)
	hash := pki.HashToken(token)
	t.mu.Lock()
	g := t.grants[hash]
	t.mu.Unlock()
	caller, err := callerOf(g, header)
	return caller, err == nil
}
