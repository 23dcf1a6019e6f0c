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
