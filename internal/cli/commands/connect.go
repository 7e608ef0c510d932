package commands

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
)

// remote is what a command that talks to a cluster works with.
type remote struct {
	*printer
	api *client.Client
}

// remoteFunc is the body of such a command.
type remoteFunc func(ctx context.Context, r remote, args []string) error

// connected gives a command the flags --config, --as and --json, and runs it with a client.
func connected(command *cobra.Command, run remoteFunc) *cobra.Command {
	var user string
	path, out := configFlag(command), newPrinter(command)
	command.Flags().StringVar(&user, "as", "", "as an operator, act for this `researcher`")
	command.RunE = func(command *cobra.Command, args []string) error {
		clientConfig, err := loadClientConfig(*path)
		if err != nil {
			return err
		}
		api, err := client.New(clientConfig)
		if err != nil {
			return err
		}
		defer api.Close()
		defer rememberEndpoints(out, *path, clientConfig, api)
		if clientConfig.Founding != nil {
			if err := founding.Lapse(command.Context(), api, clientConfigPath(*path)); err != nil {
				out.note("%v", err)
			}
		}
		if user != "" {
			api = api.As(user)
		}
		return run(command.Context(), remote{out, api}, args)
	}
	return command
}

func configFlag(command *cobra.Command) *string {
	return command.Flags().String("config", "", "the client configuration `FILE` (default: $"+client.ConfigEnv+", then .reprise/client.json, then your login)")
}

// clientConfigPath returns the given file, or that of the environment, or that of a cluster in the default folder, or that of a login.
func clientConfigPath(path string) string {
	path = cmp.Or(path, os.Getenv(client.ConfigEnv))
	for _, usual := range []string{filepath.Join(defaultClusterDir, config.ClientFileName), client.UserConfigPath()} {
		if _, err := os.Stat(usual); err == nil {
			path = cmp.Or(path, usual)
		}
	}
	return path
}

func loadClientConfig(path string) (client.Config, error) {
	return client.LoadConfig(clientConfigPath(path))
}

// rememberEndpoints saves the journal nodes that a command has learned of, so that the file outlives those it began with.
func rememberEndpoints(out *printer, path string, loaded client.Config, api *client.Client) {
	learned := api.Config()
	moved := !slices.Equal(learned.Endpoints, loaded.Endpoints)
	if !moved && learned.Growth == loaded.Growth {
		return
	}
	path = clientConfigPath(path)
	// The command may have changed the file's other fields.
	if saved, err := client.LoadConfig(path); err == nil {
		saved.Endpoints, saved.Growth = learned.Endpoints, learned.Growth
		learned = saved
	}
	if err := learned.Save(path); err != nil && moved {
		out.note("The journal nodes are now %s, but %s cannot be updated: %v", strings.Join(learned.Endpoints, ", "), path, err)
	} else if moved {
		out.note("The journal nodes have changed; updated %s.", path)
	}
}

// parseID reads the number of a job or a fault.
func parseID(noun, text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("%q is not the number of a %s; `reprise %ss` lists them", text, noun, noun)
	}
	return id, nil
}

// optionalID is parseID for an argument that may be left out, which gives 0.
func optionalID(noun string, args []string) (uint64, error) {
	if len(args) == 0 {
		return 0, nil
	}
	return parseID(noun, args[0])
}

// forJob adapts a body whose first argument is a job.
func forJob(run func(ctx context.Context, r remote, job uint64, rest []string) error) remoteFunc {
	return func(ctx context.Context, r remote, args []string) error {
		job, err := parseID("job", args[0])
		if err != nil {
			return err
		}
		return run(ctx, r, job, args[1:])
	}
}
