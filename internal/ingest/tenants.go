package ingest

import (
	"net/http"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// Tenants tells a Router whose samples it is sent.
type Tenants interface {
	// SenderOf returns the one tenant that a request names.
	SenderOf(*http.Request) (tenant.Scope, error)
}

type noTenants struct{}

func (noTenants) SenderOf(*http.Request) (tenant.Scope, error) { return tenant.Scope{}, nil }
