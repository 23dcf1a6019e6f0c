package settings

import (
	"fmt"
	"strings"
)

// longestTenant is Mimir's limit on the name of a tenant, in bytes.
const longestTenant = 150

// ParseTenant reads the name of one tenant. Mimir joins several with |, and proxies join repeated headers with commas.
func ParseTenant(text string) (string, error) {
	name := strings.TrimSpace(text)
	if name == "" || len(name) > longestTenant || strings.ContainsAny(name, "|,") {
		return "", fmt.Errorf("%.200q is not the name of one tenant, which has 1 to %d bytes and no | or comma", text, longestTenant)
	}
	return name, nil
}
