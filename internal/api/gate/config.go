package gate

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	toolkit "github.com/prometheus/exporter-toolkit/web"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/typed"
)

const hashLength = 60

// A configFile keeps the last good version of a file, which may be caught at any stage of being rewritten.
type configFile struct {
	path string
	log  *slog.Logger

	accepted atomic.Pointer[reading] // the last, unless it was refused

	mu      sync.Mutex
	text    []byte
	config  *toolkit.Config // of text; never changed
	refused bool            // the file was, when it was last read

	notesPath, noted string // see restart.go
}

// A reading is a text of the file, and what that says.
type reading struct {
	text   []byte
	config *toolkit.Config
}

// current reads the file, so that a change counts at once. Unless there is one, it takes no lock: all requests would queue for that.
func (f *configFile) current() *toolkit.Config {
	if last := f.accepted.Load(); last != nil {
		if f.path == "" {
			return last.config
		}
		if text, err := os.ReadFile(f.path); err == nil && bytes.Equal(text, last.text) {
			return last.config
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.load()
	if err != nil && !f.refused {
		f.log.Error("keeping the web config in use", "err", err)
	}
	if f.refused = err != nil; f.refused {
		f.accepted.Store(nil)
	} else {
		f.accepted.Store(&reading{f.text, f.config})
	}
	return f.config
}

func (f *configFile) load() error {
	if f.path == "" {
		return nil
	}
	text, err := os.ReadFile(f.path)
	if err != nil || f.text != nil && bytes.Equal(text, f.text) {
		return err
	}
	next, err := parse(text)
	if err != nil {
		return err
	}
	if err := toolkit.Validate(f.path); err != nil {
		return err
	}
	if lost := lostProtection(f.config, next); lost != "" {
		return errors.New("the file no longer has " + lost + ": if that is meant, restart the node")
	}
	next.TLSConfig.SetDirectory(filepath.Dir(f.path))
	f.text, f.config = text, next
	f.noteProtections()
	return nil
}

func parse(text []byte) (*toolkit.Config, error) {
	config := new(toolkit.Config)
	var sections map[string]any
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := errors.Join(decoder.Decode(config), yaml.Unmarshal(text, &sections)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	// A file that is cut short can end in a bare name, but never in {}, which says that a section is not in use.
	inUse := func(name string) bool {
		section, present := sections[name]
		members, isMap := section.(map[string]any)
		return present && (!isMap || len(members) > 0)
	}
	switch {
	case typed.HasLaterDocuments(text):
		return nil, errors.New(`the file has more than one YAML document: remove each "---" between its sections`)
	case len(sections) == 0:
		return nil, errors.New("the file is empty")
	case inUse("basic_auth_users") && len(config.Users) == 0:
		return nil, errors.New("basic_auth_users is empty: add a user, or remove that line")
	case inUse("tls_server_config") && !config.TLSConfig.IsEnabled():
		return nil, errors.New("tls_server_config has no certificate: add one, or remove that section")
	}
	for user, hash := range config.Users {
		if len(hash) < hashLength {
			return nil, fmt.Errorf("the password of %q is not a whole hash of bcrypt", user)
		}
	}
	config.TLSConfig.MinVersion = cmp.Or(config.TLSConfig.MinVersion, tls.VersionTLS12)
	return config, nil
}

// lostProtection names what old asks of clients and next does not, or returns "".
func lostProtection(old, next *toolkit.Config) string {
	was, is := old.TLSConfig, next.TLSConfig
	switch {
	case len(old.Users) > 0 && len(next.Users) == 0:
		return "basic_auth_users"
	case was.IsEnabled() && !is.IsEnabled():
		return "tls_server_config"
	case was.ClientAuth != is.ClientAuth && is.ClientAuth != "RequireAndVerifyClientCert" && was.ClientAuth != "" && was.ClientAuth != "NoClientCert":
		return "client_auth_type " + was.ClientAuth
	case was.ClientCAs+was.ClientCAsText != "" && is.ClientCAs+is.ClientCAsText == "":
		return "an authority for clients"
	case was.ClientAllowedSans != nil && is.ClientAllowedSans == nil:
		return "client_allowed_sans"
	}
	return ""
}
