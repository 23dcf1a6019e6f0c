package api

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

func TestAFileOfUsersThatIsBadOrCutShortGrantsNoMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hash := fmt.Sprintf("%x", sha256.Sum256([]byte("secret")))
		whole, path := "users:\n  ann:\n    token_hashes: ["+hash+"]\n    roles: [admin]\n    tenants: [a]\n", filepath.Join(t.TempDir(), "users")
		write := func(text string) {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			time.Sleep(usersPeriod)
		}
		write(whole)
		f, err := OpenUsers(path, func(Users) error { return nil }, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		for end := range len(whole) {
			write(whole[:end])
			users := Users{File: f, HasTenants: true}.inForce()
			require.False(t, users.isUnbound("ann") || users.allows("bob", reading), whole[:end])
		}
		for text, want := range map[string]string{
			"":                                     "no users",
			"users: {ann: {role: admin}}":          "field role not found",
			"users: {ann: {roles: [root]}}":        "none of reader",
			"users: {'a:b': {}}":                   "colon",
			"users: {ann: {tenants: [a|b]}}":       "not the name of a tenant",
			"users: {ann: {token_hashes: [s3cr]}}": "sha256sum",
			"users: {a: {token_hashes: [" + hash + "]}, b: {token_hashes: [" + hash + "]}}": `that of "a" too`,
			fmt.Sprintf("users: {a: {token_hashes: [%x]}}", sha256.Sum256(nil)):             "empty token",
		} {
			_, err := parseUsers([]byte(text))
			require.ErrorContains(t, err, want, text)
			write(text)
			require.Equal(t, "ann", f.UserOf("secret"), text)
		}
	})
}

func TestARevokedTokenDoesNotPassWhileTheFileIsRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "users")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "users: {ann: {token_hashes: [%x]}}", sha256.Sum256([]byte("secret"))), 0o600))
		var meanwhile func()
		f, err := OpenUsers(path, func(Users) error {
			if meanwhile != nil {
				meanwhile()
			}
			return nil
		}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte("users: {bob: {}}"), 0o600))
		time.Sleep(usersPeriod)

		var others sync.WaitGroup
		meanwhile = func() {
			others.Go(func() { assert.Empty(t, f.UserOf("secret")) })
			for range 10_000 {
				runtime.Gosched()
			}
		}
		require.Empty(t, f.UserOf("secret"))
		others.Wait()
	})
}

func TestAChangeThatMayHoldIsLoggedWithItsUser(t *testing.T) {
	var log strings.Builder
	s, r := &server{Config: Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}}, httptest.NewRequest(http.MethodPatch, "/", nil)
	r.SetBasicAuth("ann", "")
	for kind, isLogged := range map[failure.Kind]bool{failure.BadData: false, failure.Unavailable: true} {
		log.Reset()
		require.Error(t, s.logOutcome(r, failure.New(kind, "no"), "a client has changed it"))
		require.Equal(t, isLogged, strings.Contains(log.String(), "user=ann"))
	}
}
