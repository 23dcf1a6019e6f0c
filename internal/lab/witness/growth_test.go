package witness

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

func TestTheJudgeOfGrowthCatches(t *testing.T) {
	first, next, extra := grown{job: "api", t: 1}, grown{job: "api", t: 2}, grown{job: "api", pod: 1, t: 2}
	request := func(at int64, status int, text string, exemplars bool, items ...grown) *growthRequest {
		return &growthRequest{Exchange{Sent: at, Done: at + 1, Reply: client.Reply{Status: status, Raw: []byte(text)}}, items, exemplars}
	}
	for name, c := range map[string]struct {
		forge  func(*Growth)
		broken Rule
	}{
		"nothing in a sound record":     {func(*Growth) {}, ""},
		"a lost exemplar":               {func(g *Growth) { clear(g.exemplars) }, Durable},
		"a lost sample":                 {func(g *Growth) { g.requests[2].Status = http.StatusNoContent }, Durable},
		"a refusal below every limit":   {func(g *Growth) { g.TenantLimit = 2 }, Refusals},
		"a status that loses the batch": {func(g *Growth) { g.requests[2].Status = http.StatusRequestEntityTooLarge }, Writable},
		"a refusal of an active series": {func(g *Growth) {
			delete(g.samples, next)
			g.requests[2].Raw = []byte("refused 2 of")
		}, Refusals},
	} {
		g := &Growth{TenantLimit: 1, JobLimit: 100, samples: map[grown]bool{first: true, next: true}, exemplars: map[grown]bool{first: true}, requests: []*growthRequest{
			request(10, http.StatusNoContent, "", false, first),
			request(20, http.StatusNoContent, "", true, first),
			request(30, http.StatusBadRequest, "refused 1 of", false, next, extra),
		}}
		c.forge(g)
		verdict := g.Judge()
		require.Equal(t, c.broken == "", verdict.Holds(), "%s:\n%s", name, verdict)
		require.Equal(t, c.broken != "", verdict.Violations[c.broken] > 0, "%s:\n%s", name, verdict)
	}
}
