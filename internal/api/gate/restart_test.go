package gate

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// restart does not read the certificates that a config names.
func restart(dir, text string) error {
	config, err := parse([]byte(text))
	if err != nil {
		return err
	}
	return (&Gate{file: configFile{path: "web.yml", text: []byte(text), config: config}}).Resume(dir)
}

const onlyHeaders = "http_server_config:\n  headers: {X-Frame-Options: deny}\n"

func TestANodeDoesNotRestartWithAFileThatWasCutShort(t *testing.T) {
	const (
		certificate = "tls_server_config:\n  cert_file: a\n  key_file: b\n"
		tls         = certificate + "  client_ca_file: c\n  client_auth_type: RequireAndVerifyClientCert\n  client_allowed_sans: [d]\n"
	)
	dir, users := t.TempDir(), withUser("admin")
	for _, whole := range []string{onlyHeaders + tls + users, onlyHeaders + users + tls} {
		require.NoError(t, restart(dir, whole))
		var cut string
		for line := range strings.Lines(whole) {
			require.Error(t, restart(dir, cut), cut)
			key, _, _ := strings.Cut(line, ":")
			require.Error(t, restart(dir, cut+key+":"), cut+key)
			cut += line
		}
		for _, meant := range []string{tls + "basic_auth_users: {}\n", users + "tls_server_config: {}\n", users + certificate + "  client_auth_type: NoClientCert\n  client_allowed_sans: null\n"} {
			require.NoError(t, restart(dir, whole))
			require.NoError(t, restart(dir, meant), meant)
		}
	}
}

func TestANodeNotesTheProtectionsThatItGainsAndDrops(t *testing.T) {
	dir, s := t.TempDir(), mustOpen(t, onlyHeaders)
	require.NoError(t, s.Resume(dir))
	s.rewrite(t, onlyHeaders+withUser("admin"))
	require.True(t, s.Knows("admin"))
	require.ErrorContains(t, restart(dir, onlyHeaders), "basic_auth_users: {}")

	withoutFlag, err := Open("", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, withoutFlag.Resume(dir))
	require.NoError(t, restart(dir, onlyHeaders))
}

func TestKnownANewNodeDoesNotStartWithAFileThatWasCutShort(t *testing.T) {
	err := restart(t.TempDir(), onlyHeaders)
	known.Bug(t, "K55", func(t known.T) { require.Error(t, err) })
}
