package api

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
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
type Users struct{ Readers, Writers, Admins []string }

// Access says which requests the API takes.
type Access struct {
	Users
	// SingleTenant says that the cluster has one tenant, so a request may name it in any way.
	SingleTenant bool
	// Origins matches the web pages that may read from other sites. If it is nil, none may.
	Origins *regexp.Regexp
}

// Restricted reports whether users have different permissions.
func (u Users) Restricted() bool { return len(u.Readers)+len(u.Writers)+len(u.Admins) > 0 }

func (u Users) allows(user string, p permission) bool {
	users := map[permission][]string{reading: u.Readers, writing: u.Writers}[p]
	return !u.Restricted() || slices.Contains(u.Admins, user) || slices.Contains(users, user)
}

// ForReaders serves h to the users who may read.
func (u Users) ForReaders(h http.HandlerFunc) http.HandlerFunc { return u.require(reading, h) }

// ForAdmins serves h to admins.
func (u Users) ForAdmins(h http.HandlerFunc) http.HandlerFunc { return u.require(administering, h) }

// require serves h to the requests that have the permission. A web page has none but reading, whoever's
// password its browser has kept.
func (u Users) require(p permission, h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch user, _, _ := r.BasicAuth(); {
		case !u.allows(user, p):
			writeError(w, http.StatusForbidden, "forbidden", fmt.Sprintf("the user %q is not among this node's %s", abridge(user), p))
		case p != reading && fromWebPage(r):
			writeError(w, http.StatusForbidden, "forbidden", "a web page may only read, and this request's Origin or Sec-Fetch-Site header says that one sent it")
		default:
			h(w, r)
		}
	}
}

// fromWebPage goes by headers that a page cannot remove. Browsers give every request but a GET an
// Origin. Unlike http.CrossOriginProtection, this does not trust an Origin that matches the Host,
// since any site can point its own name at this node's address (DNS rebinding).
func fromWebPage(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	return r.Header.Get("Origin") != "" || site == "cross-site" || site == "same-site"
}

// tenantHeaders are how the clients of Mimir, Thanos and VictoriaMetrics name a tenant.
var tenantHeaders = []string{"X-Scope-OrgID", "Thanos-Tenant", "AccountID", "ProjectID"}

// guard serves h to the requests that have the permission.
func (a Access) guard(p permission, h http.HandlerFunc) http.HandlerFunc {
	permitted := a.require(p, func(w http.ResponseWriter, r *http.Request) {
		for _, name := range tenantHeaders {
			if !a.SingleTenant && r.Header.Get(name) != "" {
				writeError(w, http.StatusBadRequest, "bad_data", "the header "+name+" names a tenant, but Fanout keeps all series together, and would "+
					"mix this tenant's with any other's: drop the header or, if there is only one tenant, start the query node with --single-tenant")
				return
			}
		}
		h(w, r)
	})
	return func(w http.ResponseWriter, r *http.Request) {
		if p == reading {
			a.shareAcrossOrigins(w.Header(), r)
		}
		permitted(w, r)
	}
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
	header.Set("Access-Control-Allow-Headers", "Accept, Authorization, Cache-Control, Content-Type, Origin, X-Read-Consistency, "+strings.Join(tenantHeaders, ", "))
	header.Set("Access-Control-Expose-Headers", "Date, Fanout-Sealed-Through, Retry-After")
}

// preflight answers a browser that asks whether a page may read.
func (a Access) preflight(w http.ResponseWriter, r *http.Request) {
	a.shareAcrossOrigins(w.Header(), r)
	w.WriteHeader(http.StatusNoContent)
}
