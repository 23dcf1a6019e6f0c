package e2e

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestUsersRolesAndTokensChangeWithoutARestart(t *testing.T) {
	skipAmid(t, "retired", newQueryNodeWaits)
	t.Parallel()
	c, addr := small(t), harness.FreeAddress(t)
	entry := func(user, role, tenant string) string {
		return fmt.Sprintf("  %s: {roles: [%s], tenants: ['%s'], token_hashes: ['%x']}\n", user, role, tenant, sha256.Sum256([]byte("token of "+user)))
	}
	others := "users:\n" + entry("ci", "rule-editor", "ruby") + entry("root", "admin", "*")
	path := file(t, "%s", others+entry("leaver", "reader, writer", "ruby"))
	node := harness.Start(t, fanout("query", "--name", "query-0", "--topology", filepath.Join(c.Dir, "topology.yaml"), "--data", t.TempDir(),
		"--listen", addr, "--rpc-listen", harness.FreeAddress(t), "--tenants", "--enable-settings", "--enable-rules-api", "--users-file", path)...)
	stranger := harness.NewClient(t, "http://"+addr)
	harness.Eventually(t, func() error { return stranger.Get("/-/ready").Err() })
	as := func(user, tenant string) harness.Client {
		return of(stranger.With("Authorization", "Bearer token of "+user), tenant)
	}
	query := func(c harness.Client) int { return c.Query("x", time.Now()).Code }

	as("leaver", "ruby").Write(harness.Sample(time.Now(), 1, "x")).OK()
	require.Equal(t, http.StatusOK, query(as("leaver", "ruby")))
	require.Equal(t, http.StatusForbidden, query(as("leaver", "jade")))
	for _, c := range []harness.Client{of(stranger, "ruby"), as("joiner", "ruby"), of(stranger.With("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("root:"))), "ruby")} {
		require.Equal(t, http.StatusUnauthorized, query(c))
	}

	const group = "{name: g, rules: [{record: r, expr: x}]}"
	postGroup(as("ci", "ruby"), "ns", group).OK()
	require.Contains(t, as("ci", "ruby").Get("/prometheus/config/v1/rules").OK().Body, "record: r")
	for _, refused := range []harness.Response{
		postGroup(as("ci", "jade"), "ns", group), postGroup(as("leaver", "ruby"), "ns", group), as("ci", "ruby").Query("x", time.Now()),
		as("ci", "ruby").Post("/api/v1/admin/tsdb/delete_series", "match[]", "x"), as("ci", "").Do(http.MethodPatch, "/api/v1/settings?retention=1d", nil),
	} {
		require.Equal(t, http.StatusForbidden, refused.Code, refused.Body)
	}
	as("root", "").Do(http.MethodPatch, "/api/v1/settings?retention=90d", nil).OK()
	log := node.Tail(1000)
	require.Regexp(t, `changed a rule group".* user=ci `, log)
	require.Regexp(t, `set the cluster's settings".* user=root `, log)

	require.NoError(t, os.WriteFile(path, []byte(others+entry("joiner", "reader", "ruby")), 0o600))
	harness.Eventually(t, func() error {
		if query(as("joiner", "ruby")) != http.StatusOK {
			return errors.New("the new user cannot read yet")
		}
		return nil
	})
	require.Equal(t, http.StatusUnauthorized, query(as("leaver", "ruby")))
}
