package commands

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const updateClients = "Bring other client configurations up to date with `reprise cluster update-clients FILE...`"

const whichFiles = ": NAME.crt and NAME.key, and for a journal node, NAME-api.crt and NAME.keys"

func newCredentialCommands() []*cobra.Command {
	renew := withFolder(&cobra.Command{
		Use:   "renew [NODE]...",
		Short: "Give nodes new keys and certificates",
		Long: "Give these nodes, or all, new keys and certificates, those of API ports included. A running node takes up its files\n" +
			"within seconds, and the cluster need not be up. The old certificates stay valid: if one has leaked, use revoke.\n" +
			"A node that has joined by token makes its new key itself, so it must be up, and its old key ends.",
	}, renewNodes)
	signingKey := withFolder(&cobra.Command{
		Use:   "replace-signing-key",
		Short: "Sign evidence with a new key, and keep trusting what the old one signed",
		Args:  cobra.NoArgs,
	}, func(_ context.Context, f folder, _ []string) (string, error) {
		return f.handOut("Evidence is now signed with a new key.", "each journal node's .keys file to it") + "\n" + updateClients + ".", f.ReplaceSigningKey()
	})
	update := withFolder(&cobra.Command{
		Use:   "update-clients FILE...",
		Short: "Put the present authority and cluster keys into client configurations",
		Long:  "Copy ca, cluster_key and former_cluster_keys from the folder's client.json into these. Each keeps its token and endpoints.",
		Args:  cobra.MinimumNArgs(1),
	}, updateClientFiles)
	return []*cobra.Command{renew, newRevokeCommand(), newReplaceAuthorityCommand(), signingKey, update}
}

// handOut adds what to copy, unless the nodes read this very folder.
func (f folder) handOut(done, files string) string {
	if f.Running() {
		return done
	}
	return fmt.Sprintf("%s\nFrom %s, copy %s. Nodes need no restart.", done, f.Resolve(f.Credentials), files)
}

// askJoinedFor is short, since renewing must also work while the cluster is down.
const askJoinedFor = 2 * time.Second

func renewNodes(ctx context.Context, f folder, args []string) (string, error) {
	var issued []model.NodeID
	var others []string
	for _, name := range args {
		if id, err := f.member(name); id == 0 {
			return "", err
		} else if err == nil {
			issued = append(issued, id)
		} else {
			others = append(others, id.String())
		}
	}
	var joined map[string][]byte
	var err error
	if len(args) == 0 || len(others) > 0 {
		joined, err = f.joinedToRenew(ctx, others)
	}
	if err == nil && (len(args) == 0 || len(issued) > 0) {
		issued, err = f.Renew(issued...)
	}
	if err != nil {
		return "", err
	}
	done := fmt.Sprintf("Renewed the credentials of %d nodes.", len(issued)+len(joined))
	if len(issued) > 0 {
		done = f.handOut(done, "each one's files to it"+whichFiles)
	}
	return done, f.live.RenewKeys(ctx, joined)
}

// joinedToRenew returns the next keys of these nodes, which must have joined by token, or with none named, of all such that are up.
func (f folder) joinedToRenew(ctx context.Context, names []string) (map[string][]byte, error) {
	if len(names) == 0 {
		f.live.API = f.live.API.RetryingFor(askJoinedFor)
	}
	keys, err := f.live.NextKeys(ctx)
	if err != nil {
		f.note("The cluster does not answer, so any nodes that have joined by token keep their keys, which do not expire.")
	}
	for _, name := range names {
		if key, joined := keys[name]; !joined {
			_, err := f.member(name)
			return nil, err
		} else if key == nil {
			return nil, fmt.Errorf("%s makes its own keys, so it must be up", name)
		}
	}
	maps.DeleteFunc(keys, func(name string, key []byte) bool {
		return key == nil || len(names) > 0 && !slices.Contains(names, name)
	})
	return keys, nil
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NODE",
		Short: "Give a node a new key, and refuse all its earlier certificates",
		Long: "Give a node a new key and certificate, and have the cluster refuse its earlier ones at once. The node, and any standby of it,\n" +
			"is cut off until it has the new files. It keeps its name. Clients know nothing of this: if the key of an API port has leaked,\n" +
			"replace the authority.",
		Example: "  reprise cluster revoke agent-2",
		Args:    cobra.ExactArgs(1),
	}
	noWait := command.Flags().Bool("no-wait", false, "refuse them even if a lane has no majority without this journal node, which stops it until the node has its files")
	return withFolder(command, func(ctx context.Context, f folder, args []string) (string, error) {
		id, err := f.member(args[0])
		if err == nil {
			_, err = f.Renew(id)
		} else if pki.MayJoin(id.Role()) {
			err = fmt.Errorf("%w. If it has joined by token, `remove` it, and let its machine join again", err)
		}
		if err != nil {
			return "", err
		}
		renewed, err := f.NodeCredentials(id)
		if err != nil {
			return "", err
		}
		f.note("%s", f.handOut(id.String()+" has a new key. Once the old one is refused, it is cut off until it has read that.", "its files to it and to any standby"+whichFiles))
		return fmt.Sprintf("The earlier certificates of %s are refused.", id), f.live.Revoke(ctx, id.String(), renewed.Summary().Ends, !*noWait)
	})
}

// authorityPatience is ample for a node to read files that have been copied to it.
const authorityPatience = 10 * time.Second

func newReplaceAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-authority",
		Short: "Take the next of three steps that replace the certificate authority",
		Long: "Replace the certificate authority while the cluster runs. Run this three times:\n\n" +
			"  1. A new authority is trusted beside the old. Every client needs the new configuration before the next step.\n" +
			"  2. The new authority issues every certificate.\n" +
			"  3. The old authority, and all that it issued, is refused.\n\n" +
			"Each step first waits until a majority of each lane has taken the one before. Other nodes get ten seconds, and are then named:\n" +
			"they are cut off until they have their new files, and so is whoever has stolen their keys.",
		Args: cobra.NoArgs,
	}
	// Lets a step be taken with no node up. Off, as a node that lacks the step before would be cut off: set it when the cluster is down.
	// Gain not measured (journal/credentials.md).
	noWait := command.Flags().Bool("no-wait", false, "do not ask the nodes, as when the cluster is down")
	return withFolder(command, func(ctx context.Context, f folder, _ []string) (string, error) {
		step, name, err := f.NextAuthorityStep()
		if err == nil && step != config.TrustNew && !*noWait {
			var behind []string
			if behind, err = f.live.AwaitAuthority(ctx, name, step == config.DistrustOld, authorityPatience); err == nil && len(behind) > 0 {
				f.note("This step cuts these nodes off until they have their new files:\n%s", strings.Join(behind, "\n"))
			}
		}
		if err == nil {
			err = f.TakeAuthorityStep(step)
		}
		switch step {
		case config.TrustNew:
			return f.handOut("Step 1 of 3: a new authority is trusted beside the old.", "ca.crt to every node") +
				"\n" + updateClients + ", restart long-running clients, and run this again.", err
		case config.IssueAnew:
			return f.handOut("Step 2 of 3: the new authority has issued every certificate.", "each node's files to it"+whichFiles) + "\nThen run this again.", err
		default:
			return f.handOut("Step 3 of 3: the old authority is no longer trusted.", "ca.crt to every node") + "\n" + updateClients + ".", err
		}
	})
}

func updateClientFiles(_ context.Context, f folder, paths []string) (string, error) {
	own, err := client.LoadConfig(f.ClientPath())
	if err != nil {
		return "", err
	}
	var failures []error
	for _, path := range paths {
		other, err := client.LoadConfig(path)
		if err == nil && other.CA != own.CA && !slices.ContainsFunc(own.ClusterKeys(), func(key ed25519.PublicKey) bool { return key.Equal(other.ClusterKey) }) &&
			!slices.ContainsFunc(other.Endpoints, func(endpoint string) bool { return slices.Contains(own.Endpoints, endpoint) }) {
			err = fmt.Errorf("%s is for another cluster, and is left as it is; if this one was restored from that, first correct the file's endpoints", path)
		}
		if err == nil {
			other.CA, other.ClusterKey, other.FormerClusterKeys = own.CA, own.ClusterKey, own.FormerClusterKeys
			err = other.Save(path)
		}
		failures = append(failures, err)
	}
	return fmt.Sprintf("Updated %d client configurations.", len(paths)), errors.Join(failures...)
}
