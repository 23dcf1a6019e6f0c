package api

import (
	"io"
	"net/http"
)

// Topology is the data of GET /api/v1/topology.
type Topology struct {
	YAML string `json:"yaml"`
}

func (s *server) topologyRoutes() {
	const path = "/api/v1/topology"
	// Without credentials nothing signs a topology, and the HTTP port may be open to more people than the RPC port.
	enabled := s.EnableTopology || s.Keeper != nil && s.Keeper.ChecksSignatures()
	s.handle(Operators, administering, path, s.serve(s.showTopology), http.MethodGet)
	s.handle(Operators, administering, path, only(enabled, "--enable-topology", takingOnly(s.serve(s.handOverTopology))), http.MethodPost)
}

func (s *server) showTopology(c *call) error {
	return c.replyWith(Topology{string(s.Topology().Text())})
}

func (s *server) handOverTopology(c *call) error {
	request, err := io.ReadAll(c.Body)
	if err != nil {
		return blameBody(err)
	}
	outcome, err := s.Keeper.HandOver(c.Context(), request)
	if err != nil {
		return err
	}
	s.logChange(c.Request, "a client has handed over a topology", "version", outcome.Version, "taken", outcome.Taken, "behind", len(outcome.Behind))
	return c.replyWith(outcome)
}
