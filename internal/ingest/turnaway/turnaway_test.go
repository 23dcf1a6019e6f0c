package turnaway

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachReasonIsLoggedButNotFlooded(t *testing.T) {
	var text strings.Builder
	log := NewLog(slog.New(slog.NewTextHandler(&text, nil)))
	for range 100 {
		for _, reason := range []Reason{Path, Credentials} {
			log.Refuse(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/push?token=secret", nil), reason, "wrong")
		}
	}
	require.Equal(t, 2, strings.Count(text.String(), "turned a sender away"))
	require.Contains(t, text.String(), "reason=path status=503")
	require.Contains(t, text.String(), "reason=credentials status=401")
	require.NotContains(t, text.String(), "secret")
}

func TestAnOTLPErrorSurvivesTextThatWasCutInsideACharacter(t *testing.T) {
	reply := httptest.NewRecorder()
	Reply(reply, httptest.NewRequest(http.MethodPost, "/otlp/v1/metrics", nil), http.StatusUnauthorized, "naï"[:3])
	require.JSONEq(t, `{"code": 16, "message": "na"}`, reply.Body.String())
}

func TestOnlyWhatMayHaveSamplesIsTakenForASender(t *testing.T) {
	for path, want := range map[string]bool{
		"/wrong": true, "/wrong/v1/metrics": true, "/wrong/push": true, "/api/v1/read": false,
		"/v1/traces": false, "/api/v1/otlp/v1/logs/": false, "/v1development/profiles": false, "/api/v2/spans": false, "/loki/api/v1/push": false,
	} {
		r := httptest.NewRequest(http.MethodPost, path, nil)
		r.Header.Set("Content-Type", protobufType)
		require.Equal(t, want, IsSender(r), path)
	}
}
