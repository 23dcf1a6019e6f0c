package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/api/tenancy"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

// A permission is what a route asks of its user. Its value is the flag that grants it.
type permission string

const (
	reading       permission = "--readers"
	writing       permission = "--writers"
	administering permission = "--admins"
)

// Users lists users by what they may do. An admin may read and write too. If all three lists are empty,
// everyone may do everything. The server in front has checked passwords.
type Users struct {
	Readers, Writers, Admins []string
	// RuleEditors may use the API for rule groups, and nothing else.
	RuleEditors []string
	// Bindings has, by user, the tenants that it may name.
	Bindings map[string][]string
	// HasTenants says that a request which names a tenant is no operator's.
	HasTenants bool
	// File, unless it is nil, stands in for the lists and the bindings.
	File *UsersFile

	listed bool // they are from such a file, so a user has only what it is given
}

// Access says which requests the API takes.
type Access struct {
	Users
	// SingleTenant is the tenant that a request may name, or FirstTenant. If it is empty, no request may name one.
	SingleTenant string
	// Origins matches the web pages that may read from other sites. If it is nil, none may.
	Origins *regexp.Regexp
}

// Restricted reports whether users have different permissions.
func (u Users) Restricted() bool { return u.listed || len(u.Readers)+len(u.Writers)+len(u.Admins) > 0 }

func (u Users) allows(user string, p permission) bool {
	users := map[permission][]string{reading: u.Readers, writing: u.Writers}[p]
	return !u.Restricted() || slices.Contains(u.Admins, user) || slices.Contains(users, user)
}

// ForReaders serves h to the users who may read, and are no tenant's.
func (u Users) ForReaders(h http.HandlerFunc) http.HandlerFunc { return u.require(reading, h) }

// ForAdmins serves h to the admins who are no tenant's.
func (u Users) ForAdmins(h http.HandlerFunc) http.HandlerFunc { return u.require(administering, h) }

func (u Users) require(p permission, h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := cmp.Or(u.check(p, r), u.checkOperator(r)); err != nil {
			writeError(w, http.StatusForbidden, "forbidden", err.Error())
			return
		}
		h(w, r)
	}
}

// check returns why a request lacks a permission, or nil. A web page has none but reading, whoever's
// password its browser has kept.
func (u Users) check(p permission, r *http.Request) error {
	u = u.inForce()
	user, _, _ := r.BasicAuth()
	editsRules := slices.Contains(u.RuleEditors, user) && strings.Contains(r.Pattern, " "+ruleGroupsPath)
	switch allowed := editsRules || u.allows(user, p); {
	case !allowed && u.listed:
		return fmt.Errorf("the user %q has no role for this in this node's --%s", abridge(user), UsersFlag)
	case !allowed:
		return fmt.Errorf("the user %q is not among this node's %s", abridge(user), p)
	case p != reading && fromWebPage(r):
		return errors.New("a web page may only read, and this request's Origin or Sec-Fetch-Site header says that one sent it")
	}
	return nil
}

// fromWebPage goes by headers that a page cannot remove. Browsers give every request but a GET an
// Origin. Unlike http.CrossOriginProtection, this does not trust an Origin that matches the Host,
// since any site can point its own name at this node's address (DNS rebinding).
func fromWebPage(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	return r.Header.Get("Origin") != "" || site == "cross-site" || site == "same-site"
}

// guard serves h to the requests that have the permission, and that ask for nothing that would mix or leak series.
func (s *server) guard(p permission, h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p == reading {
			s.Access.shareAcrossOrigins(w.Header(), r)
		}
		if p == writing && s.Query.ShedsSenders() {
			w.Header().Set("Connection", "close")
		}
		r.URL.RawQuery = strings.ReplaceAll(r.URL.RawQuery, semicolon, escapedSemicolon)
		switch reason, err := s.objection(p, r); {
		case err == nil:
			h(w, r)
		case p == writing && reason == turnaway.Tenant && failure.KindOf(err) != failure.BadData: // The stores could not be asked.
			s.Query.TurnedAway()
			turnaway.Reply(w, r, http.StatusServiceUnavailable, err.Error())
		case p == writing:
			s.TurnedAway.Refuse(w, r, reason, err.Error())
		case reason == turnaway.Permission:
			writeError(w, http.StatusForbidden, "forbidden", err.Error())
		default:
			writeFailure(w, err)
		}
	}
}

// objection returns the first error that a request's URL and headers give, and its reason.
func (s *server) objection(p permission, r *http.Request) (turnaway.Reason, error) {
	if err := s.Access.check(p, r); err != nil {
		return turnaway.Permission, err
	}
	params, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return turnaway.Parameter, blameBody(err)
	}
	if err := checkFilters(params, r.Header); err != nil {
		return turnaway.Parameter, err
	}
	loadsRules := r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, ruleGroupsPath) && s.EnableRulesAPI
	return turnaway.Tenant, s.checkTenant(r, p == writing || loadsRules || strings.HasPrefix(r.URL.Path, backfillPath))
}

// shareAcrossOrigins sets the headers of CORS, if the request comes from a page that may read.
func (a Access) shareAcrossOrigins(header http.Header, r *http.Request) {
	header.Add("Vary", "Origin")
	origin := r.Header.Get("Origin")
	if origin == "" || a.Origins == nil || !a.Origins.MatchString(origin) {
		return
	}
	header.Set("Access-Control-Allow-Origin", origin)
	header.Set("Access-Control-Allow-Methods", "GET, POST, OPTIONS")
	header.Set("Access-Control-Allow-Headers", "Accept, Authorization, Cache-Control, Content-Type, Origin, X-Read-Consistency, "+strings.Join(tenancy.Headers, ", "))
	header.Set("Access-Control-Expose-Headers", "Date, Fanout-Sealed-Through, Retry-After")
}

// preflight answers a browser that asks whether a page may read.
func (a Access) preflight(w http.ResponseWriter, r *http.Request) {
	a.shareAcrossOrigins(w.Header(), r)
	w.WriteHeader(http.StatusNoContent)
}
