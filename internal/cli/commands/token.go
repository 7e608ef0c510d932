package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Create, list and revoke the tokens of researchers, operators and joining machines"}
	list := connected(&cobra.Command{Use: "list", Short: "List tokens", Args: cobra.NoArgs}, func(ctx context.Context, r remote, _ []string) error {
		response, err := client.Call(ctx, r.api, client.API.ListTokens, &reprisev1.ListTokensRequest{})
		if err != nil {
			return err
		}
		rows := newTable("ID", "USER", "ROLE", "STATE", "EXPIRES")
		for _, t := range response.Tokens {
			state := "valid"
			if t.Revoked {
				state = "revoked"
			} else if t.Renewable {
				state = "renewable"
			} else if t.ExpiresAt != nil && t.ExpiresAt.AsTime().Before(time.Now()) {
				state = "expired"
			}
			rows.add(t.Id, t.User, bearer.Role(t), state, t.ExpiresAt)
		}
		return r.result(object("tokens", format.List(response.Tokens)), rows.String())
	})
	command.AddCommand(newTokenCreateCommand(), list, newTokenRevokeCommand(), newTokenSiteCommand())
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	var (
		user string
		free bool
	)
	command := connected(&cobra.Command{
		Use:     "revoke [ID]",
		Short:   "End a token for good, and every call that carries it",
		Example: "  reprise token revoke 3f9c0d1e5a7b2c48\n  reprise token revoke --user ada",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		id := strings.Join(args, "")
		if (id == "") == (user == "") {
			return errors.New("give either a token's id or --user; `reprise token list` shows both")
		} else if revoked, err := client.Call(ctx, r.api, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: id, User: user, FreeName: free}); err != nil {
			return err
		} else if revoked.Unarchived {
			return client.ErrUnarchived
		} else if user != "" {
			return r.result(object("user", user, "revoked", true), "No token of "+cell(user)+" is valid now, and their schedules have ended. Their other jobs go on.")
		}
		return r.result(object("id", id, "revoked", true), "Token "+id+" is revoked.")
	})
	command.Flags().StringVar(&user, "user", "", "end all tokens and schedules of this `name`")
	// Lets a name pass to another identity. Off, as its jobs pass with it: set it when the provider has given someone a new account.
	// Gain not measured (journal/sign-on.md).
	command.Flags().BoolVar(&free, "free-name", false, "with --user, give the name and its jobs to whoever next logs in with it")
	return command
}

func newTokenSiteCommand() *cobra.Command {
	var out outputFile
	command := connected(&cobra.Command{
		Use:     "site",
		Short:   "Write the file with which people log in. It holds no secret",
		Example: "  reprise token site --out site.json",
		Args:    cobra.NoArgs,
	}, func(_ context.Context, r remote, _ []string) error {
		out.path = cmp.Or(out.path, "site.json")
		if err := out.write(func(file *os.File) error { return r.api.Config().Site().Save(file.Name()) }); err != nil {
			return err
		} else if err := os.Chmod(out.path, 0o644); err != nil {
			return err
		}
		return r.result(object("config", out.path), "Publish "+out.path+". With it, people run `"+format.Command("reprise login", out.path)+"`.")
	})
	out.addFlags(command, "the file to write (default: site.json)")
	return command
}

const joinTokenLasts = 24 * time.Hour

func newTokenCreateCommand() *cobra.Command {
	var (
		out      outputFile
		request  reprisev1.CreateTokenRequest
		lifetime time.Duration
	)
	command := connected(&cobra.Command{
		Use:   "create USER",
		Short: "Make a token, and a client configuration that holds it",
		Long: "Make a token, and write a client configuration that holds it. Give that file to the user.\n\n" +
			"The cluster keeps only the token's hash, so the file is its only copy.",
		Example: "  reprise token create ada --out ada.json\n  REPRISE_CONFIG=ada.json reprise jobs\n  reprise token create rack-7 --join worker --expires 2h",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		if out.path == "" {
			out.path = args[0] + ".json"
		}
		if r.command.Flags().Changed("expires") {
			if lifetime <= 0 {
				return errors.New("--expires must be above 0; leave it out for a token that never expires")
			}
			request.ExpiresAt = timestamppb.New(time.Now().Add(lifetime))
		} else if request.Joins != "" {
			request.ExpiresAt = timestamppb.New(time.Now().Add(joinTokenLasts))
		}
		if r.command.Flags().Changed("join") && request.Joins == "" {
			return errors.New("--join takes worker or runner")
		}
		theirs := r.api.Config().Site()
		theirs.Token, theirs.User = pki.NewToken(), args[0]
		hash := pki.HashToken(theirs.Token)
		request.User, request.Hash = args[0], hash[:]
		var created *reprisev1.CreateTokenResponse
		err := out.write(func(file *os.File) (err error) {
			if err := theirs.Save(file.Name()); err != nil {
				return err
			}
			created, err = client.Call(ctx, r.api, client.API.CreateToken, &request)
			return err
		})
		if err != nil {
			return err
		}
		return r.result(format.Message(created.Info).With("config", out.path),
			fmt.Sprintf("Token %s of the %s %s is in %s.", created.Info.GetId(), bearer.Role(&request), args[0], out.path))
	})
	out.addFlags(command, "the client configuration to write (default: USER.json)")
	// Lets the user run the cluster. Off, as that also opens everyone's jobs: set it only for those who operate it. Gain not measured,
	// and no journal entry covers it.
	command.Flags().BoolVar(&request.Operator, "operator", false, "give the user an operator's rights")
	// Lets the user run the cluster without opening any job. Off, as most users are researchers: set it for technical staff. Gain not
	// measured (journal/sign-on.md).
	command.Flags().BoolVar(&request.Maintainer, "maintainer", false, "let the user run the cluster, but not read jobs")
	command.Flags().DurationVar(&lifetime, "expires", 0, "how long the token lasts, such as 720h (default: until it is revoked, or with --join, 24h)")
	command.Flags().StringVar(&request.Joins, "join", "", "make a token for reprise join, with which any number of machines take this `role`: worker or runner")
	command.MarkFlagsMutuallyExclusive("operator", "maintainer", "join")
	return command
}

func newWhoAmICommand() *cobra.Command {
	return connected(&cobra.Command{Use: "whoami", Short: "Say whose token the configuration holds", Args: cobra.NoArgs},
		func(ctx context.Context, r remote, _ []string) error {
			me, err := client.Call(ctx, r.api, client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
			if err != nil {
				return err
			}
			return r.result(format.Message(me), fmt.Sprintf("%s (%s)", format.Text(me.User), bearer.Role(me)))
		})
}
