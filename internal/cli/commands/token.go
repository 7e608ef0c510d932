package commands

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/cli/format"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Create, list and revoke the tokens of researchers and operators"}
	list := connected(&cobra.Command{Use: "list", Short: "List tokens", Args: cobra.NoArgs}, func(ctx context.Context, r remote, _ []string) error {
		response, err := client.Call(ctx, r.api, client.API.ListTokens, &reprisev1.ListTokensRequest{})
		if err != nil {
			return err
		}
		rows := newTable("ID", "USER", "ROLE", "STATE")
		for _, t := range response.Tokens {
			state := "valid"
			if t.Revoked {
				state = "revoked"
			}
			rows.add(t.Id, t.User, role(t.Operator), state)
		}
		return r.result(object("tokens", format.List(response.Tokens)), rows.String())
	})
	revoke := connected(&cobra.Command{
		Use:     "revoke ID",
		Short:   "End a token for good, and every call that carries it",
		Example: "  reprise token revoke 3f9c0d1e5a7b2c48",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		if _, err := client.Call(ctx, r.api, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: args[0]}); err != nil {
			return err
		}
		return r.result(object("id", args[0], "revoked", true), "Token "+args[0]+" is revoked.")
	})
	command.AddCommand(newTokenCreateCommand(), list, revoke)
	return command
}

func newTokenCreateCommand() *cobra.Command {
	var (
		out        outputFile
		isOperator bool
	)
	command := connected(&cobra.Command{
		Use:   "create USER",
		Short: "Make a token, and a client configuration that holds it",
		Long: "Make a token, and write a client configuration that holds it. Give that file to the user.\n\n" +
			"The cluster keeps only the token's hash, so the file is its only copy.",
		Example: "  reprise token create ada --out ada.json\n  REPRISE_CONFIG=ada.json reprise jobs",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		if out.path == "" {
			out.path = args[0] + ".json"
		}
		theirs := r.api.Config()
		theirs.Token, theirs.User = pki.NewToken(), args[0]
		hash := pki.HashToken(theirs.Token)
		var created *reprisev1.CreateTokenResponse
		err := out.write(func(file *os.File) (err error) {
			if err := theirs.Save(file.Name()); err != nil {
				return err
			}
			created, err = client.Call(ctx, r.api, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: args[0], Operator: isOperator, Hash: hash[:]})
			return err
		})
		if err != nil {
			return err
		}
		return r.result(format.Message(created.Info).With("config", out.path),
			fmt.Sprintf("Token %s of the %s %s is in %s.", created.Info.GetId(), role(isOperator), args[0], out.path))
	})
	out.addFlags(command, "the client configuration to write (default: USER.json)")
	// Lets the user run the cluster. Off, as that also opens everyone's jobs: set it only for those who operate it. Gain not measured,
	// and no journal entry covers it.
	command.Flags().BoolVar(&isOperator, "operator", false, "give the user an operator's rights")
	return command
}

func newWhoAmICommand() *cobra.Command {
	return connected(&cobra.Command{Use: "whoami", Short: "Say whose token the configuration holds", Args: cobra.NoArgs},
		func(ctx context.Context, r remote, _ []string) error {
			me, err := client.Call(ctx, r.api, client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
			if err != nil {
				return err
			}
			return r.result(format.Message(me), fmt.Sprintf("%s (%s)", format.Text(me.User), role(me.Operator)))
		})
}

func role(isOperator bool) string {
	if isOperator {
		return "operator"
	}
	return "researcher"
}
