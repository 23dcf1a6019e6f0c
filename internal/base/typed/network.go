package typed

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/http/httpguts"
)

var (
	hostName = regexp.MustCompile(`^[\pL0-9_][\pL0-9_-]*(\.[\pL0-9_][\pL0-9_-]*)*\.?$`)
	userInfo = regexp.MustCompile(`(?s)^([a-zA-Z0-9+]+:/+)?.*@`)
	nextURL  = regexp.MustCompile(`[,;\s]+([a-zA-Z][a-zA-Z0-9+]*://)`)
)

// redacted hides all that could be a password, even in a URL that is malformed.
func redacted(text string) string { return userInfo.ReplaceAllString(text, "${1}xxxxx@") }

func checkHost(host string) error {
	if _, err := netip.ParseAddr(host); err == nil {
		return nil
	}
	if host == "" {
		return errors.New("it names no host")
	}
	if !hostName.MatchString(host) || strings.Trim(host, "0123456789.") == "" {
		return fmt.Errorf("%q is neither a host name nor an IP address", redacted(host))
	}
	return nil
}

func parsePort(text string, least uint64) (int, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port < least {
		return 0, fmt.Errorf("its port must be a number from %d to 65535", least)
	}
	return int(port), nil
}

var errURLForAddress = errors.New("it is a URL, so leave out the scheme and the path")

// Address reads HOST[:PORT], where a node can be reached.
func Address(text string, defaultPort int) (host string, port int, err error) {
	host, port = strings.TrimSpace(text), defaultPort
	if strings.Contains(host, "/") {
		err = errURLForAddress
	} else if h, p, splitErr := net.SplitHostPort(host); splitErr == nil {
		host = h
		port, err = parsePort(p, 1)
	} else if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		host = host[1 : len(host)-1]
	} else if strings.Contains(host, "::") || strings.Count(host, ":") >= 7 {
		err = errors.New("an IPv6 address needs brackets, as in [::1]:9095, since its end may be taken for a port")
	}
	if err == nil {
		err = checkHost(host)
	}
	if err != nil {
		return "", 0, fmt.Errorf("%q is not HOST or HOST:PORT: %w", redacted(text), err)
	}
	return host, port, nil
}

// ListenAddress reads [HOST]:PORT. No host is every interface, and port 0 is any free port.
func ListenAddress(text string) (string, error) {
	host, port, err := net.SplitHostPort(strings.TrimSpace(text))
	switch {
	case strings.Contains(text, "/"):
		err = errURLForAddress
	case err != nil:
		err = errors.New("it needs one colon, before the port")
	case host != "":
		err = checkHost(host)
	}
	if err == nil {
		_, err = parsePort(port, 0)
	}
	if err != nil {
		return "", fmt.Errorf("%q is not an address: %w; choose another host:port, such as 127.0.0.1:9090", redacted(text), err)
	}
	return net.JoinHostPort(host, port), nil
}

// URL reads the URL of one HTTP endpoint, which may have a query. Its path never ends in a slash.
func URL(text string) (*url.URL, error) {
	u, err := parseURL(strings.TrimSpace(text))
	if err != nil {
		return nil, fmt.Errorf("%q is not a URL such as http://host:9090: %w", redacted(text), err)
	}
	return u, nil
}

func parseURL(text string) (*url.URL, error) {
	scheme, rest, _ := strings.Cut(strings.ToLower(text), "://")
	switch {
	case strings.HasPrefix(scheme, "dns") && strings.Contains(scheme, "+"):
		return nil, errors.New("servers are not discovered through DNS, so give the URL of each")
	case scheme != "http" && scheme != "https":
		return nil, errors.New("it must start with http:// or https://")
	case strings.Contains(rest, "://"):
		return nil, errors.New("it holds more than one URL")
	}
	u, err := url.Parse(text)
	if err != nil || strings.Contains(u.EscapedPath()+u.RawQuery+u.Fragment, "@") { // The library's error would repeat the password.
		return nil, errors.New("its host or port is malformed, or a password has a character that must be percent-encoded")
	}
	if err := checkHost(u.Hostname()); err != nil {
		return nil, err
	}
	if _, port, err := net.SplitHostPort(u.Host); err == nil {
		if _, err := parsePort(port, 1); err != nil {
			return nil, err
		}
	}
	if strings.Contains(text, "#") {
		return nil, errors.New("what follows # would never be sent")
	}
	if strings.ContainsAny(u.EscapedPath(), `,;`) || strings.ContainsAny(u.Path, `"'`) || strings.ContainsFunc(text, unicode.IsSpace) {
		return nil, errors.New("it has a space, a quote or a separator, as a list would")
	}
	cutPath(u, len(strings.TrimRight(u.EscapedPath(), "/")))
	return u, nil
}

// cutPath keeps so many bytes of a path as it is sent, in which an escaped slash is no separator.
func cutPath(u *url.URL, length int) {
	sent := u.EscapedPath()[:length]
	u.Path, _ = url.PathUnescape(sent) // No caller cuts through an escape.
	if u.RawPath != "" {
		u.RawPath = sent
	}
}

// BaseURL reads the URL of a server, to which paths will be added.
func BaseURL(text string) (*url.URL, error) {
	u, err := URL(text)
	if err == nil && (u.RawQuery != "" || u.ForceQuery) {
		return nil, fmt.Errorf("%q has a query, but paths are added to this URL: leave out the ? and what follows", redacted(text))
	}
	return u, err
}

// PublicURL is BaseURL for links that others will see.
func PublicURL(text string) (*url.URL, error) {
	u, err := BaseURL(text)
	if err == nil && u.User != nil {
		return nil, fmt.Errorf("%q has credentials, which every link would show: leave them out", redacted(text))
	}
	return u, err
}

var apiPath = regexp.MustCompile(`/api/v[12](/(alerts|write|push|receive|backfill|read|query|query_range))?$`)

// APIURL is BaseURL for Fanout or Alertmanager. It also takes the URL of one of
// their endpoints, as found in other programs' settings, for that of the server.
func APIURL(text string) (*url.URL, error) {
	u, err := BaseURL(text)
	if err == nil {
		cutPath(u, len(apiPath.ReplaceAllString(u.EscapedPath(), "")))
	}
	return u, err
}

// APIURLs reads one or more of APIURL, with commas or spaces between them. A password may have a comma too.
func APIURLs(text string) (urls []string, err error) {
	for item := range strings.SplitSeq(nextURL.ReplaceAllString(strings.Trim(text, ", \t\r\n"), "\x00$1"), "\x00") {
		u, err := APIURL(item)
		if err != nil {
			return nil, err
		}
		urls = append(urls, u.String())
	}
	return urls, nil
}

// RoutePrefix reads the path under which a server is served. The result starts with a slash.
func RoutePrefix(text string) (string, error) {
	trimmed := strings.TrimSpace(text)
	if strings.Contains(trimmed, ":/") || strings.ContainsAny(trimmed, `?#%,*"' `) {
		return "", fmt.Errorf("%q is not one plain path, such as /prometheus", redacted(text))
	}
	return path.Join("/", trimmed), nil
}

// HeaderName reads the name of an HTTP header.
func HeaderName(text string) (string, error) {
	name := strings.TrimSpace(text)
	if !httpguts.ValidHeaderFieldName(name) {
		return "", fmt.Errorf("%q is not the name of one HTTP header, such as X-Grafana-User", text)
	}
	return name, nil
}

// Header reads "NAME: VALUE", as curl takes it, or NAME=VALUE, as promtool does.
func Header(text string) (name, value string, err error) {
	if i := strings.IndexAny(text, ":="); i >= 0 {
		name, value = strings.TrimSpace(text[:i]), strings.TrimSpace(text[i+1:])
	}
	if !httpguts.ValidHeaderFieldName(name) || value == "" || !httpguts.ValidHeaderFieldValue(value) {
		return "", "", errors.New(`a header needs a name and a value on one line, as in "X-Scope-OrgID: team-a"`) // The text may be a secret.
	}
	return name, value, nil
}
