package api

import (
	"cmp"
	"strconv"

	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

func (s *server) metadata(c *call) error {
	number := func(name string) int {
		n, err := strconv.Atoi(cmp.Or(c.Form.Get(name), "-1"))
		if err != nil {
			c.reject("%s must be a number", name)
		}
		return n
	}
	limit, limitEach, only := number("limit"), number("limit_per_metric"), c.Form.Get("metric")
	entries, err := s.Metadata.Entries(c.tenants, c.account)
	if err := cmp.Or(c.err, err); err != nil {
		return err
	}
	families := map[string][]metadata.Entry{}
	for _, e := range entries {
		name, listed := e.Name, len(families[e.Name])
		if only != "" && name != only || listed == 0 && len(families) == limit || listed > 0 && listed == limitEach {
			continue
		}
		e.Name = "" // It is the key.
		families[name] = append(families[name], e)
	}
	return c.replyWith(families)
}
