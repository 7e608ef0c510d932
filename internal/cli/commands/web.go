package commands

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/web"
)

func newWebCommand() *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "web",
		Short: "Show jobs, devices and faults in a browser",
		Long: "Serves the web page on this machine until Ctrl-C, and prints a link that lets one browser in.\n" +
			"The page sees what your client configuration may see, and can change nothing.",
		Example: "  reprise web\n  reprise web --port 7480 --as ada",
		Args:    cobra.NoArgs,
	}
	command.Flags().Uint16Var(&port, "port", 0, "listen on this `port` of 127.0.0.1 (default: any free one)")
	return connected(command, func(ctx context.Context, r remote, _ []string) error {
		// GetCluster checks the token even when there is no majority, which is when an operator most wants the page.
		if _, err := client.Call(ctx, r.api, client.API.GetCluster, &reprisev1.GetClusterRequest{}); err != nil {
			return err
		}
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)})
		if err != nil {
			return fmt.Errorf("%w; choose another --port, or leave it out", err)
		}
		defer listener.Close()
		var proxy *web.Proxy
		proxy = web.NewProxy(r.api, listener.Addr().(*net.TCPAddr).Port, func() {
			r.note("A browser has signed in. For another: %s", proxy.Link())
		})
		r.note("Open this link, which works once. Ctrl-C stops the page.")
		if err := r.result(object("url", proxy.Link()), proxy.Link()); err != nil {
			return err
		}
		server := &http.Server{Handler: proxy, ReadHeaderTimeout: 10 * time.Second}
		context.AfterFunc(ctx, func() { _ = server.Close() })
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}
