package planted

import "testing"

// A query node that hands a write off would lose it, or hold it up, or refuse what is then stored.
var flawedHandoffs = map[string]edit{
	"a write that is taken back counts as stored": {"ingest/handoff.go", "status, err = h.router.take(in)", "status, err = http.StatusNoContent, nil"},
	"a refusal is final while a helper is silent": {"ingest/handoff.go", "status == http.StatusBadRequest { // The helper", "false { // The helper"},
	"a silent helper is waited for":               {"ingest/handoff.go", "peer.Probe() < transport.Silent", "peer.Probe() <= transport.Lost"},
	"a helper may have other flags":               {"ingest/handoff.go", "flags != h.flags", `flags == ""`},
	"a helper goes on after it was given up":      {"ingest/request.go", "return r.handedOff.Err()", "return nil"},
}

func TestFlawedHandoffsAreCaught(t *testing.T) {
	requireCaught(t, "ingest", "TakenBack|WhileAHelper|SameWayHelps|UndoesNoDeletion", flawedHandoffs)
}
