package commands

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/zones"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/node/local"
)

const (
	defaultAPIPort     = 7400
	productionReplicas = 5
)

func newInitCommand() *cobra.Command {
	var (
		dir   string
		shape local.Shape
	)
	command := &cobra.Command{
		Use:   "init [ZONE=]HOST[:PORT]...",
		Short: "Create the configuration and credentials of a cluster on several machines",
		Long: "Create the configuration and credentials of a cluster with a journal node on each HOST.\n\n" +
			"A journal node serves the API on PORT (default 7400) and other nodes on the next port.\n" +
			"ZONE names its rack or site, so that the cluster outlives the loss of one. Give workers theirs with `reprise node --zone`.\n" +
			"Copy reprise.toml and its own credentials to each machine, and run `reprise node` there.\n" +
			"The first `reprise cluster wait` with the new client.json then founds the cluster.",
		Example: "  reprise init --dir grid --workers 20 rack-1=j1.example.org rack-2=j2.example.org rack-3=j3.example.org",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, hosts []string) error {
			journals := make([]config.Journal, len(hosts))
			zoneOf := map[int]string{}
			for i, host := range hosts {
				if zone, rest, found := strings.Cut(host, "="); found {
					zoneOf[i], host = zone, rest
				}
				api, mesh, err := journalAddresses(host)
				if err != nil {
					return err
				}
				journals[i] = config.Journal{Name: model.NodeOf(model.Journal, i+1).String(), API: api, Mesh: mesh}
			}
			if shape.Replicas == 0 && len(hosts) >= productionReplicas && !crowdsAZone(zoneOf) {
				shape.Replicas = productionReplicas
			}
			if len(zoneOf) > 0 && (len(zoneOf) < len(hosts) || shape.Zones > 0) {
				return errors.New("once a host has a zone, give each its own as ZONE=HOST, and leave out --zones")
			}
			cluster := shape.Config(journals)
			for i := range len(zoneOf) {
				cluster.PutInZone(zoneOf[i], journals[i].Name)
			}
			if err := config.Create(dir, cluster, shape.Providers, founding.NewRight()); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), cluster.Path())
			return nil
		},
	}
	command.Flags().StringVar(&dir, "dir", ".", "where to write them")
	command.Flags().AddFlagSet(shapeFlags(&shape))
	command.Flags().IntVar(&shape.Runners, "runners", 0, "runners of Python scripts")
	command.Flags().Lookup("replicas").Usage = "replicas of each lane (default: 5 if the hosts and their zones allow, and otherwise up to 3)"
	return command
}

// crowdsAZone reports whether five replicas would need some zone that three could do without.
func crowdsAZone(zoneOf map[int]string) bool {
	hosts, seats := zones.Tally{}, 0
	for _, zone := range zoneOf {
		if hosts[zone]++; hosts[zone] <= zones.Share(productionReplicas) {
			seats++
		}
	}
	return len(hosts) >= 3 && seats < productionReplicas
}

// journalAddresses reads HOST or HOST:PORT.
func journalAddresses(text string) (api, mesh string, err error) {
	host, port := text, defaultAPIPort
	if name, digits, splitErr := net.SplitHostPort(text); splitErr == nil {
		if port, err = strconv.Atoi(digits); err != nil || port < 1 || port > 65534 {
			return "", "", fmt.Errorf("%q: the port must be from 1 to 65534", text)
		}
		host = name
	}
	return net.JoinHostPort(host, strconv.Itoa(port)), net.JoinHostPort(host, strconv.Itoa(port+1)), nil
}
