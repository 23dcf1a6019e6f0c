package typed

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// remote matches a URL, what is left of one after a slip, and scp's HOST:PATH.
var remote = regexp.MustCompile(`^([^/]*:|(?i:s3|gs|https?);?//)`)

// Path reads the name of a local file or folder. It expands a leading ~/, which
// shells leave alone in --flag=~/x.
func Path(text string) (string, error) {
	name := strings.TrimSpace(text)
	switch {
	case name == "":
		return "", errors.New("it is empty: name a file or a folder")
	case name == "-":
		return "", errors.New("standard input and output cannot be used here: name a file or a folder")
	case remote.MatchString(name):
		return "", fmt.Errorf("%q looks like a URL or another machine's path, but a local path is needed: start it with ./ if it is one", redacted(text))
	case name == "~" || strings.HasPrefix(name, "~/"):
		home, err := os.UserHomeDir()
		return filepath.Join(home, name[1:]), err
	case strings.ContainsAny(name[:1], `~$"'`):
		return "", fmt.Errorf("%q starts with %s, which was meant for a shell: write the path out, or start it with ./", text, name[:1])
	}
	return name, nil
}

// Glob reads a pattern for local files. It need not match any yet, unless it looks like a list.
func Glob(text string) (string, error) {
	pattern, err := Path(text)
	if err != nil {
		return "", err
	}
	matches, err := filepath.Glob(pattern)
	if err != nil {
		return "", fmt.Errorf("%q: %w", text, err)
	}
	if len(matches) == 0 && strings.ContainsAny(pattern, ",;") {
		return "", fmt.Errorf("%q matches no file, and looks like a list: repeat the flag for each pattern", text)
	}
	return pattern, nil
}

// A Location is a local folder, or a folder in an S3 bucket.
type Location struct {
	Folder string // absolute; empty for a bucket

	Bucket   string
	Prefix   string   // empty, or ends in a slash
	Endpoint *url.URL // nil unless it was given
	Region   string
}

// Place reads the path of a folder, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
func Place(text string) (l Location, err error) {
	trimmed := strings.TrimSpace(text)
	switch {
	case strings.HasPrefix(strings.ToLower(trimmed), "s3://"):
		l, err = parseBucket(trimmed)
	case remote.MatchString(trimmed) || strings.Contains(trimmed, "?endpoint=") || strings.Contains(trimmed, "/s3:/"):
		err = errors.New("a bucket starts with s3:// and has ?endpoint=URL unless it is Amazon's, and a folder with a colon in its name starts with ./")
	default:
		if l.Folder, err = Path(text); err != nil {
			return l, err
		}
		l.Folder, err = filepath.Abs(l.Folder)
	}
	if err != nil {
		shown, _, _ := strings.Cut(redacted(text), "?") // Other tools take keys as parameters.
		return Location{}, fmt.Errorf("%q is neither a folder nor s3://BUCKET/PREFIX: %w", shown, err)
	}
	return l, nil
}

func parseBucket(text string) (l Location, err error) {
	u, err := url.Parse(text)
	switch {
	case err != nil || strings.Contains(text, "#"):
		return l, errors.New("it has a character that must be percent-encoded")
	case u.User != nil:
		return l, errors.New("credentials go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case u.Port() != "" || strings.HasSuffix(u.Host, ".amazonaws.com"):
		return l, errors.New("the bucket's name comes first, and the server goes in ?endpoint=URL")
	case strings.Contains(u.Path, ":/") || strings.Contains(u.Path, "&region="):
		return l, errors.New("it must be one URL, whose parameters follow a ?")
	}
	if err := s3utils.CheckValidBucketName(u.Host); err != nil {
		return l, err
	}
	l.Bucket, l.Prefix = u.Host, strings.TrimLeft(strings.TrimRight(u.Path, "/")+"/", "/")
	if l.Prefix != "" && path.Clean("/"+l.Prefix)+"/" != "/"+l.Prefix {
		return l, errors.New(`its prefix has "//", "." or "..", which some servers keep in a name and others do not: write it without them`)
	}
	params, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return l, err
	}
	for name, values := range params {
		switch {
		case len(values) > 1:
			return l, fmt.Errorf("it has the parameter %q twice", name)
		case name == "endpoint":
			if l.Endpoint, err = S3Endpoint(values[0]); err != nil {
				return l, fmt.Errorf("its endpoint %w", err)
			}
		case name != "region":
			return l, fmt.Errorf("it has the parameter %q, and only endpoint and region are known", name)
		case !hostName.MatchString(values[0]):
			return l, fmt.Errorf("%q is not a region such as eu-west-3", values[0])
		default:
			l.Region = values[0]
		}
	}
	return l, nil
}

// S3Endpoint reads the URL of a server that speaks S3.
func S3Endpoint(text string) (*url.URL, error) {
	u, err := BaseURL(text)
	if err == nil && (u.Path != "" || u.User != nil) {
		return nil, fmt.Errorf("%q must name only a server, without a path or credentials", redacted(text))
	}
	return u, err
}
