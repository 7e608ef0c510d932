package commands

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/cli/login"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func newLoginCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "login [SITE.json]",
		Short: "Sign in with your organisation's account",
		Long: "Sign in at the cluster's identity provider, and save a token that is renewed as you use it.\n\n" +
			"The first time, name the file that your operators publish, or if they gave you a token, the file that holds it.\n" +
			"Over SSH, you confirm a code on any other device.",
		Example: "  reprise login site.json\n  reprise login --device",
		Args:    cobra.MaximumNArgs(1),
	}
	named, out := configFlag(command), newPrinter(command)
	options := login.Options{Tell: out.note, Open: login.OpenBrowser}
	// These choose the way to sign in. Both are off, as the command can mostly tell whether it has a screen: set one if it guesses
	// wrong. Gain not measured (journal/sign-on.md).
	command.Flags().BoolVar(&options.Device, "device", false, "confirm a code on any device (default without a screen)")
	command.Flags().BoolVar(&options.Browser, "browser", false, "use a browser on this machine (default with a screen)")
	command.Flags().Uint16Var(&options.Port, "port", 0, "the `port` of 127.0.0.1 that the browser comes back to (default: any free one)")
	command.MarkFlagsMutuallyExclusive("device", "browser")
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx, path := command.Context(), cmp.Or(clientConfigPath(*named), client.UserConfigPath())
		config, err := siteFor(path, args)
		if err != nil {
			return err
		}
		plain := config.Token
		config = config.Site()
		api, err := client.New(config)
		if err != nil {
			return err
		}
		defer api.Close()
		provider, err := client.CallSignOn(ctx, api, client.SignOn.GetProvider, &reprisev1.GetProviderRequest{})
		if err != nil {
			return err
		}
		request, err := login.Identity(ctx, provider, options)
		if err != nil {
			return err
		}
		config.Token, config.Renewal = pki.NewToken(), pki.NewRenewalKey()
		hash := pki.HashToken(config.Token)
		request.Hash, request.Renewal, request.PlainToken = hash[:], config.Renewal, plain
		granted, err := client.CallSignOn(ctx, api, client.SignOn.LogIn, request)
		if err != nil {
			return err
		}
		config.User = granted.Info.GetUser()
		if err := keepForLogout(path); err != nil {
			return err
		} else if err := config.Save(path); err != nil {
			return err
		} else if !granted.Info.GetRenewable() {
			out.note("The provider gave no refresh token, so this login ends at %s.", cell(granted.Info.GetExpiresAt()))
		}
		return out.result(format.Message(granted.Info).With("projects", append([]string{}, granted.Projects...)).With("config", path),
			fmt.Sprintf("Logged in as the %s %s. Projects: %s. The token is in %s.", bearer.Role(granted.Info), cell(config.User), cell(granted.Projects), path))
	}
	return command
}

// siteFor returns the cluster to log in to, once it is clear that the login may be saved at a path.
func siteFor(path string, site []string) (client.Config, error) {
	config, err := client.LoadConfig(path)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case config.Token != "" && config.Renewal == "":
		return config, fmt.Errorf("%s holds a plain token, which may be its only copy; name a new file with --config", path)
	case missing && len(site) == 0:
		return config, errors.New("no cluster is configured; run `reprise login SITE.json`, with the file that your operators publish")
	case (missing || err == nil) && len(site) > 0:
		config, err = client.LoadConfig(site[0])
	}
	if err != nil {
		return config, err
	}
	return config, os.MkdirAll(filepath.Dir(path), 0o700)
}
