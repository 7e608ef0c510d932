package commands

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// earlierSuffix names the folder, beside a configuration, of the logins that it held before. Running programs may still use them.
const earlierSuffix = ".earlier"

func newLogoutCommand() *cobra.Command {
	command := &cobra.Command{Use: "logout", Short: "End your login, also for every program that uses it. Jobs go on", Args: cobra.NoArgs}
	named, out := configFlag(command), newPrinter(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, path := command.Context(), clientConfigPath(*named)
		config, err := client.LoadConfig(path)
		if err != nil {
			return err
		} else if config.Token != "" && config.Renewal == "" {
			return fmt.Errorf("%s holds a plain token, and no login; an operator can end it with `reprise token revoke`", path)
		}
		// They go first, as only a person's last logout ends the session at the provider.
		earlier, said := endEarlierLogins(ctx, path), "You are not logged in."
		if config.Token != "" {
			if err := endLogin(ctx, config); err != nil {
				return fmt.Errorf("you are still logged in: %w", err)
			} else if err := config.Site().Save(path); err != nil {
				return err
			}
			said = "Logged out."
		}
		if earlier != nil {
			return earlier
		}
		return out.result(object("logged_out", config.Token != ""), said)
	}
	return command
}

func endLogin(ctx context.Context, login client.Config) error {
	api, err := client.New(login.Site())
	if err != nil {
		return err
	}
	defer api.Close()
	_, err = client.CallSignOn(ctx, api, client.SignOn.LogOut, &reprisev1.LogOutRequest{Token: login.Token, Renewal: login.Renewal})
	return err
}

// keepForLogout notes the login at a path, which is about to be replaced. The note can end that login, but not renew it.
func keepForLogout(path string) error {
	login, err := client.LoadConfig(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || login.Renewal == "" {
		return err
	} else if err := os.MkdirAll(path+earlierSuffix, 0o700); err != nil {
		return err
	}
	login.Renewal = ""
	return login.Save(filepath.Join(path+earlierSuffix, fmt.Sprintf("%.8x.json", [32]byte(pki.HashToken(login.Token)))))
}

// endEarlierLogins keeps the note of each that it could not end.
func endEarlierLogins(ctx context.Context, path string) error {
	notes, failures := os.ReadDir(path + earlierSuffix)
	if errors.Is(failures, fs.ErrNotExist) {
		return nil
	}
	for _, each := range notes {
		note := filepath.Join(path+earlierSuffix, each.Name())
		login, err := client.LoadConfig(note)
		if err == nil {
			err = endLogin(ctx, login)
		}
		if err == nil {
			err = os.Remove(note)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("an earlier login may still be valid; log out again, or delete %s if its cluster is gone: %w", note, err))
		}
	}
	return failures
}
