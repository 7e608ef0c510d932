package client

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/reprise-grid/reprise/internal/platform/replace"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// ConfigEnv names the environment variable that holds the path of client.json.
const ConfigEnv = "REPRISE_CONFIG"

// Config is the content of client.json.
type Config struct {
	// Endpoints are the journal nodes' API addresses, such as "https://host:7400".
	Endpoints []string `json:"endpoints"`
	// CA is the PEM certificate of the cluster's authority, or while that is being replaced, those of both.
	CA string `json:"ca"`
	// Token identifies a researcher or an operator.
	Token string `json:"token"`
	// Renewal is set by `reprise login`. A client presents it with the token, and so has the token renewed when that is due.
	Renewal string `json:"renewal,omitempty"`
	// User is whose the token is, if that is known. By it, a rerun knows its user's own evidence without the cluster.
	User string `json:"user,omitempty"`
	// ClusterKey verifies the cluster's signed hashes. It is base64 in the file.
	ClusterKey ed25519.PublicKey `json:"cluster_key"`
	// FormerClusterKeys verify what the cluster signed before its key was replaced, the latest first.
	FormerClusterKeys []ed25519.PublicKey `json:"former_cluster_keys,omitempty"`
	// Growth is the cluster's word that it has had more journal nodes than it began with. It keeps an old copy of a founder from taking inputs.
	Growth string `json:"growth,omitempty"`
	// Founding is the right that `reprise init` grants, until the first `reprise cluster wait` has spent it. No client passes it on.
	Founding json.RawMessage `json:"founding,omitempty"`
	// Pinned keeps a client to Endpoints. Otherwise it follows the cluster as journal nodes come and go.
	// It gives the answers of chosen nodes. It is off, as the client would be stranded once they are replaced: set it to test one node,
	// or behind a proxy. Gain not measured, and no journal entry covers it.
	Pinned bool `json:"-"`
}

// ClusterKeys returns every key whose signature counts as the cluster's, the present one first.
func (c Config) ClusterKeys() (keys []ed25519.PublicKey) {
	if len(c.ClusterKey) > 0 {
		keys = append(keys, c.ClusterKey)
	}
	return append(keys, c.FormerClusterKeys...)
}

// Site returns the configuration without its secrets and its user.
func (c Config) Site() Config {
	c.Token, c.Renewal, c.User, c.Founding = "", "", "", nil
	return c
}

// UserConfigPath returns where `reprise login` saves a configuration, unless another is in use.
func UserConfigPath() string {
	home, _ := os.UserHomeDir() // Without one, the working folder stands in.
	return filepath.Join(cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(home, ".config")), "reprise", "client.json")
}

// LoadConfig reads a client.json. An empty path means the file that REPRISE_CONFIG names, or else that of the user's login.
func LoadConfig(path string) (Config, error) {
	if path == "" {
		path = os.Getenv(ConfigEnv)
	}
	if path == "" {
		path = UserConfigPath()
		if _, err := os.Stat(path); err != nil {
			return Config{}, fmt.Errorf("no cluster is configured; set %s to the client.json that `reprise up` wrote, or run `reprise login`", ConfigEnv)
		}
	}
	text, err := usertext.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("cannot read the client configuration: %w; set %s to the client.json that `reprise up` wrote", err, ConfigEnv)
	}
	var config Config
	if err := json.Unmarshal([]byte(text), &config); err != nil {
		return Config{}, fmt.Errorf("%s is not a client configuration: %w", path, err)
	}
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Save writes the configuration to a file that only its owner can read.
func (c Config) Save(path string) error {
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return replace.Files(replace.Content{Name: path, Data: append(text, '\n'), Mode: 0o600, ForceMode: true})
}

func (c Config) validate() error {
	if len(c.Endpoints) == 0 {
		return errors.New(`"endpoints" is empty; list the journal nodes, such as "https://host:7400"`)
	}
	for _, endpoint := range c.Endpoints {
		if u, err := url.Parse(endpoint); err != nil || u.Scheme != "https" || u.Host == "" {
			return fmt.Errorf(`endpoint %q is not of the form "https://host:port"`, endpoint)
		}
	}
	for _, key := range c.ClusterKeys() {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf(`"cluster_key", or a former one, has %d bytes, not the %d of an Ed25519 public key`, len(key), ed25519.PublicKeySize)
		}
	}
	return nil
}
