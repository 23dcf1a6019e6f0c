package typed

import (
	"fmt"
	"strings"
)

// AttributeName reads the name of one OpenTelemetry attribute.
func AttributeName(text string) (string, error) {
	name := strings.TrimSpace(text)
	if name == "" || name == "-" || strings.ContainsAny(name, `[]{}"'=;*|`) {
		return "", fmt.Errorf("%q is not the name of one attribute, such as k8s.pod.name: use commas between names, and no brackets, quotes or patterns", text)
	}
	return name, nil
}
