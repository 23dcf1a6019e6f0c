package gate

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	toolkit "github.com/prometheus/exporter-toolkit/web"
	"go.yaml.in/yaml/v3"
)

// A web config that was cut between two lines is valid. So a node notes which keys protected it, and does not start
// again with a file that is silent about one of them.

// protectionsFile is in the data folder, and has one key on each line.
const protectionsFile = "web-protections"

// protections has the keys that protect a node, and how a file says that each is off.
var protections = []struct {
	key, off string
	isOn     func(*toolkit.Config) bool
}{
	{"basic_auth_users", "{}", func(c *toolkit.Config) bool { return len(c.Users) > 0 }},
	{"tls_server_config", "{}", func(c *toolkit.Config) bool { return c.TLSConfig.IsEnabled() }},
	{"client_auth_type", "NoClientCert", func(c *toolkit.Config) bool {
		return c.TLSConfig.ClientAuth != "" && c.TLSConfig.ClientAuth != "NoClientCert"
	}},
	{"client_allowed_sans", "null", func(c *toolkit.Config) bool { return c.TLSConfig.ClientAllowedSans != nil }},
}

// Resume holds the web config to the protections with which the node of a data folder last ran, and notes them from now on.
func (g *Gate) Resume(dir string) error {
	f := &g.file
	f.mu.Lock()
	defer f.mu.Unlock()
	path := filepath.Join(dir, protectionsFile)
	noted, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, p := range protections {
		if f.path != "" && strings.Contains(string(noted), p.key) && !mentions(f.text, p.key) {
			return fmt.Errorf("the node last ran with %s, which the file lacks, so it may have been cut short: if that is meant, write `%[1]s: %s`", p.key, p.off)
		}
	}
	f.notesPath, f.noted = path, string(noted)
	f.noteProtections()
	return nil
}

// mentions reports whether a valid web config has a key, or says that the section of that key is not in use.
func mentions(text []byte, key string) bool {
	var sections map[string]map[string]yaml.Node
	_ = yaml.Unmarshal(text, &sections) // It has parsed before.
	tls, hasTLS := sections["tls_server_config"]
	_, isSection := sections[key]
	value, inTLS := tls[key]
	isBare := value.ShortTag() == "!!null" && value.Value == "" // as after a cut
	return isSection || inTLS && !isBare || strings.HasPrefix(key, "client_") && hasTLS && len(tls) == 0
}

// noteProtections only logs a failure, since a node must run on a full disk too. The caller holds mu.
func (f *configFile) noteProtections() {
	var keys string
	for _, p := range protections {
		if p.isOn(f.config) {
			keys += p.key + "\n"
		}
	}
	if f.notesPath == "" || keys == f.noted {
		return
	}
	if err := renameio.WriteFile(f.notesPath, []byte(keys), 0o644); err != nil {
		f.log.Warn("cannot note the web config's protections for the next start", "err", err)
		return
	}
	f.noted = keys
}
