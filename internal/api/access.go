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

// Access says which requests the API takes. The server in front of it has checked passwords.
type Access struct {
	// Users by what they may do. An admin may read and write too. If all three are empty, everyone may do everything.
	Readers, Writers, Admins []string
	// SingleTenant says that the cluster has one tenant, so a request may name it in any way.
	SingleTenant bool
	// Origins matches the web pages that may read from other sites. If it is nil, none may.
	Origins *regexp.Regexp
}

// Restricted reports whether users have different permissions.
func (a Access) Restricted() bool { return len(a.Readers)+len(a.Writers)+len(a.Admins) > 0 }

func (a Access) allows(user string, p permission) bool {
	users := map[permission][]string{reading: a.Readers, writing: a.Writers}[p]
	return !a.Restricted() || slices.Contains(a.Admins, user) || slices.Contains(users, user)
}

// tenantHeaders are how the clients of Mimir, Thanos and VictoriaMetrics name a tenant.
var tenantHeaders = []string{"X-Scope-OrgID", "Thanos-Tenant", "AccountID", "ProjectID"}

// guard serves h to the requests that have the permission.
func (a Access) guard(p permission, h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p == reading {
			a.shareAcrossOrigins(w.Header(), r)
		}
		if user, _, _ := r.BasicAuth(); !a.allows(user, p) {
			writeError(w, http.StatusForbidden, "forbidden", fmt.Sprintf("the user %q is not among this query node's %s", abridge(user), p))
			return
		}
		for _, name := range tenantHeaders {
			if !a.SingleTenant && r.Header.Get(name) != "" {
				writeError(w, http.StatusBadRequest, "bad_data", "the header "+name+" names a tenant, but Fanout keeps all series together, and would "+
					"mix this tenant's with any other's: drop the header or, if there is only one tenant, start the query node with --single-tenant")
				return
			}
		}
		h(w, r)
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
