package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

// UsersFlag names a UsersFile.
const UsersFlag = "users-file"

// usersPeriod is the longest that a request goes by a file which has changed.
const usersPeriod = time.Second

// A UsersFile has each user's roles, tenants and tokens, in place of the flags. It keeps the last good version of the file.
// It is safe for concurrent use.
type UsersFile struct {
	path  string
	check func(Users) error
	log   *slog.Logger
	known atomic.Pointer[knownUsers]
	// readAt is when the last reading began, and is set once known has its outcome.
	readAt atomic.Pointer[time.Time]

	mu      sync.Mutex // held while the file is read
	text    []byte
	refused bool
}

type knownUsers struct {
	Users
	byToken map[[sha256.Size]byte]string
}

// OpenUsers reads the file for the first time. check may refuse any version of it.
func OpenUsers(path string, check func(Users) error, log *slog.Logger) (*UsersFile, error) {
	f := &UsersFile{path: path, check: check, log: log}
	if err := f.load(); err != nil {
		return nil, fmt.Errorf("--%s %s: %w", UsersFlag, path, err)
	}
	return f, nil
}

func (f *UsersFile) load() error {
	defer f.readAt.Store(new(monotonic.Now()))
	text, err := os.ReadFile(f.path)
	if err != nil || f.text != nil && bytes.Equal(text, f.text) {
		return err
	}
	known, err := parseUsers(text)
	if err == nil {
		err = f.check(known.Users)
	}
	if err != nil {
		return err
	}
	f.text = text
	f.known.Store(known)
	f.log.Info("the users are in force", "file", f.path)
	return nil
}

// current returns a reading that is less than usersPeriod old. One request renews it after half of that, so on a busy node no other waits.
func (f *UsersFile) current() *knownUsers {
	now := monotonic.Now()
	age := func() time.Duration { return now.Sub(*f.readAt.Load()) }
	if age() >= usersPeriod {
		f.mu.Lock()
	} else if age() < usersPeriod/2 || !f.mu.TryLock() {
		return f.known.Load()
	}
	defer f.mu.Unlock()
	if age() >= usersPeriod/2 {
		err := f.load()
		if err != nil && !f.refused {
			f.log.Error("the file of users is refused, so the last good one stays in force", "file", f.path, "err", err)
		}
		f.refused = err != nil
	}
	return f.known.Load()
}

// UserOf returns the user that has a bearer token, or "".
func (f *UsersFile) UserOf(token string) string {
	return f.current().byToken[sha256.Sum256([]byte(token))]
}

// A listedUser is one entry of the file.
type listedUser struct {
	Roles, Tenants []string
	Tokens         []string `yaml:"token_hashes"`
}

// parseUsers gives nothing that an entry does not name, so a file that is cut short grants no more than the whole.
func parseUsers(text []byte) (*knownUsers, error) {
	var file struct{ Users map[string]listedUser }
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	switch err := decoder.Decode(&file); {
	case err != nil && err != io.EOF:
		return nil, err
	case typed.HasLaterDocuments(text):
		return nil, errors.New("it has more than one document: put all users under one users")
	case len(file.Users) == 0:
		return nil, errors.New("it has no users")
	}
	known := &knownUsers{Users{Bindings: map[string][]string{}, listed: true}, map[[sha256.Size]byte]string{}}
	for _, name := range slices.Sorted(maps.Keys(file.Users)) {
		if err := known.add(name, file.Users[name]); err != nil {
			return nil, fmt.Errorf("the user %q: %w", abridge(name), err)
		}
	}
	return known, nil
}

func (k *knownUsers) add(name string, u listedUser) error {
	if name == "" || strings.Contains(name, ":") {
		return errors.New("a name is not empty, and has no colon")
	}
	for _, role := range u.Roles {
		list := map[string]*[]string{"reader": &k.Readers, "writer": &k.Writers, "rule-editor": &k.RuleEditors, "admin": &k.Admins}[role]
		if list == nil {
			return fmt.Errorf("the role %.100q is none of reader, writer, rule-editor and admin", role)
		}
		*list = append(*list, name)
	}
	for _, one := range u.Tenants {
		if _, err := tenant.ParseName(one); err != nil {
			return err
		}
		k.Bindings[name] = append(k.Bindings[name], one)
	}
	for i, text := range u.Tokens {
		hash, err := hex.DecodeString(text)
		if err != nil || len(hash) != sha256.Size { // It may be the token itself, so it is not quoted.
			return fmt.Errorf("entry %d of token_hashes is not the 64 digits that `printf %%s TOKEN | sha256sum` gives", i+1)
		}
		digest := [sha256.Size]byte(hash)
		if other, taken := k.byToken[digest]; taken && other != name {
			return fmt.Errorf("entry %d of token_hashes is that of %q too", i+1, other)
		} else if digest == sha256.Sum256(nil) || digest == sha256.Sum256([]byte("\n")) {
			return fmt.Errorf("entry %d of token_hashes is that of an empty token", i+1)
		}
		k.byToken[digest] = name
	}
	return nil
}

// inForce returns the users of the file, if there is one.
func (u Users) inForce() Users {
	if u.File == nil {
		return u
	}
	known := u.File.current().Users
	known.HasTenants = u.HasTenants
	return known
}

func userOf(r *http.Request) string {
	user, _, _ := r.BasicAuth()
	return abridge(user)
}

// logChange logs what a request has changed, and who has sent it.
func (s *server) logChange(r *http.Request, message string, args ...any) {
	s.Logger.Info(message, append([]any{"user", userOf(r), "client", r.RemoteAddr}, args...)...)
}

// logOutcome is logChange for a change that has ended with err, which it returns. Unless it was refused, one that has failed may hold all the same.
func (s *server) logOutcome(r *http.Request, err error, message string, args ...any) error {
	if err == nil {
		s.logChange(r, message, args...)
	} else if failure.KindOf(err) != failure.BadData {
		s.logChange(r, "it may be that "+message, append(args, "err", err)...)
	}
	return err
}
