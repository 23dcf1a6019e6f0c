package planted

import "testing"

func TestFlawedSpreadingIsCaught(t *testing.T) {
	requireCaught(t, "cluster/spread", "Test", map[string]edit{
		"any signature will do":        {"cluster/certs/sign.go", "message, signature) == nil {", "message, signature) == nil || true {"},
		"a fetched text is trusted":    {"cluster/spread/ask.go", "open(answer.Text, k.config.Credentials)", `open(answer.Text, "")`},
		"a version may be reused":      {"base/topology/succession.go", "t.Digest(), inUse.Digest()", "t.Digest(), t.Digest()"},
		"a refusal is overruled":       {"cluster/spread/handover.go", "Take: len(refusals) == 0", "Take: true"},
		"a node promises twice":        {"cluster/spread/handover.go", "time.Since(p.at) < promiseLasts", "false"},
		"half of the stores may split": {"cluster/spread/handover.go", "2*agreed <= len(stores)", "2*agreed < len(stores)"},
		"a saved copy is not summed":   {"cluster/spread/saved.go", "string(first) != heading(text)", "first == nil"},
	})
}
