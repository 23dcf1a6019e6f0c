package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A deletion tells the other query nodes whose series it has taken, by an encoded look-up. These are release 0.3.0's names for that.
const methodDeleted, methodDeletedSlowly = "exemplars.drop", "exemplars.drop-undated"

// deletionRoutes adds the part of Prometheus's admin API that deletes.
func (s *server) deletionRoutes() {
	const path, flag = "/api/v1/admin/tsdb/", "--web.enable-admin-api"
	deletion.ServeLeftovers(s.Server, s.leftovers)
	s.Server.Handle(methodSyncMetadata, s.serveSyncMetadata)
	s.Server.InTurn(methodSyncMetadata)
	for _, method := range []string{methodDeleted, methodDeletedSlowly} {
		s.Server.Handle(method, func(ctx context.Context, lookup []byte) ([]byte, error) {
			return []byte("{}"), s.hearOfDeletion(ctx, lookup)
		})
		s.Server.InTurn(method)
	}
	s.handle(OneTenant, administering, path+"delete_series", only(s.EnableAdminAPI, flag, s.serve(s.deleteSeries)), http.MethodPost, http.MethodPut)
	s.handle(OneTenant, administering, path+"clean_tombstones", only(s.EnableAdminAPI, flag, takingOnly(withoutBody(s.serve(s.awaitPurge)), "timeout")), http.MethodPost, http.MethodPut)
}

func (s *server) deleteSeries(c *call) error {
	l := s.deletionParams(c)
	if c.err != nil {
		return c.err
	}
	lookup := c.encodeLookup(l)
	ctx, cancel := context.WithTimeout(c.Context(), s.Timeout)
	defer cancel()
	series, err := s.Admin.DeleteSeries(ctx, lookup)
	if series > 0 { // The selectors are left out, since they may have the very text that is to go.
		s.logChange(c.Request, "deleted series", "series", series, "tenant", c.tenants.String(), "err", err)
	}
	if series > 0 || err == nil {
		_, _, _ = gatherFor(s, c, methodDeleted, lookup, "", 0, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.hearOfDeletion(ctx, lookup) }) // or else see leftovers
		if _, left := s.eraseMetadata(ctx, c); left != nil && err == nil {
			err = failure.New(failure.Unavailable, "the series were deleted, but not their metadata, so send the request again: %v", left)
		}
	}
	c.body.Status = http.StatusNoContent
	return err
}

func (s *server) hearOfDeletion(ctx context.Context, lookup []byte) error {
	account := s.Pool.OpenAs(budget.Bulk).Until(ctx)
	defer account.Close()
	f, err := plan.DecodeWithin(lookup, account)
	if err == nil {
		s.costs.forgetQueries(f.Tenants)
		s.Ingest.DoubtExemplars()
	}
	return err
}

// encodeLookup is how other nodes are told some selectors of the call's tenants, with a range of time.
func (c *call) encodeLookup(l plan.Lookup) []byte {
	f := plan.NewLookup(plan.SendSeries, l)
	f.Tenants = c.tenants
	var e wire.Encoder
	f.Encode(&e)
	return e.B
}

// deletionParams refuses whatever it would have to ignore, since its author may have meant it to narrow the deletion.
func (s *server) deletionParams(c *call) plan.Lookup {
	for _, name := range slices.Sorted(maps.Keys(c.Form)) {
		switch {
		case name == "match[]":
		case name != "start" && name != "end":
			c.reject("delete_series has no parameter %.100q, so nothing was deleted", name)
		case len(c.Form[name]) > 1:
			c.check(name, errors.New("it is given more than once"))
		default:
			c.check(name, checkBound(c.Form.Get(name), time.Now()))
		}
	}
	if unread, _ := io.ReadAll(io.LimitReader(c.Body, 1)); len(unread) > 0 && c.MultipartForm == nil {
		c.reject("the body of delete_series is no form, so nothing was deleted")
	}
	if !c.Form.Has("match[]") {
		c.reject("no match[] parameter provided")
	}
	l, err := s.lookupParams(c)
	if err != nil {
		c.check("match[]", s.blameSelector(c.Form["match[]"], err))
	}
	if l.MaxT < l.MinT {
		c.check("end", errors.New("end timestamp must not be before start time"))
	}
	return l
}

// checkBound refuses a start or an end that looks like a bound but is none, since a deletion would then take too much or nothing.
func checkBound(text string, now time.Time) error {
	if text == "" {
		return errors.New("it is empty, so nothing was deleted: give a time, or leave it out")
	}
	const longAgo = 1e9 // in 2001
	value, _ := strconv.ParseFloat(text, 64)
	for unit, perSecond := range map[string]float64{"milliseconds": 1e3, "microseconds": 1e6, "nanoseconds": 1e9} {
		if seconds := value / perSecond; seconds > longAgo && seconds < float64(now.AddDate(1, 0, 0).Unix()) {
			return fmt.Errorf("%.100s seems to be in %s, so nothing was deleted: give Unix seconds or RFC 3339", text, unit)
		}
	}
	return nil
}

// blameSelector adds to the error of some selectors which of them is at fault.
func (s *server) blameSelector(selectors []string, err error) error {
	for i, text := range selectors {
		if _, own := s.parseSelectors(selectors[i : i+1]); own != nil {
			return fmt.Errorf("%.200q: %w", text, own)
		}
	}
	return err
}
