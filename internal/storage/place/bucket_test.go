package place

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/typed"
)

// isolate leaves AWS's library only a profile with keys, and the given variables.
func isolate(t *testing.T, profile string, variables ...string) {
	for _, v := range os.Environ() {
		if name, _, _ := strings.Cut(v, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", file(t, []byte("[default]\n"+profile)))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file(t, []byte("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n")))
	for _, v := range variables {
		name, value, _ := strings.Cut(v, "=")
		t.Setenv(name, value)
	}
}

func file(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func open(t *testing.T, params string) Place {
	at, err := typed.Place("s3://metrics/eu?" + params)
	require.NoError(t, err)
	p, err := Open(t.Context(), at)
	require.NoError(t, err)
	return p
}

func TestTheRegionIsFoundAsByAWSsTools(t *testing.T) {
	var inBody atomic.Bool
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.Contains(r.Header.Get("Authorization"), "/eu-west-3/"):
			w.WriteHeader(http.StatusNoContent)
		case inBody.Load():
			http.Error(w, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-3</Region></Error>", http.StatusBadRequest)
		case r.Method != http.MethodDelete:
			w.Header().Set("X-Amz-Bucket-Region", "eu-west-3")
			w.WriteHeader(http.StatusMovedPermanently)
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	authority := file(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	for _, c := range [][]string{{"", "AWS_REGION=eu-west-3"}, {"", "AWS_DEFAULT_REGION=eu-west-3"}, {"region = eu-west-3"}, {"region = ap-south-1"}} {
		isolate(t, c[0], append(c[1:], "AWS_CA_BUNDLE="+authority)...)
		for _, where := range []bool{false, true} {
			inBody.Store(where)
			require.NoError(t, open(t, "endpoint="+server.URL).Remove(t.Context(), "x"), c)
		}
	}
}

func TestTheEndpointIsFoundAsByAWSsTools(t *testing.T) {
	const services = "endpoint_url = http://all\nservices = own\n[services own]\ns3 =\n  endpoint_url = http://s3\n"
	for want, c := range map[string][]string{
		"http://all":    {"endpoint_url = http://all"},
		"http://s3":     {services},
		"http://env":    {services, "AWS_ENDPOINT_URL=http://env"},
		"http://env-s3": {services, "AWS_ENDPOINT_URL=http://env", "AWS_ENDPOINT_URL_S3=http://env-s3"},
		"":              {services, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=true"},
	} {
		isolate(t, c[0], c[1:]...)
		settings, err := config.LoadDefaultConfig(t.Context())
		require.NoError(t, err)
		require.Equal(t, want, configuredEndpoint(t.Context(), settings))
	}
}

func TestWhatACredentialProcessPrintsIsInNoError(t *testing.T) {
	const prints = `echo 'An update is out. {"Version": 1, "AccessKeyId": "id", "SecretAccessKey": "s3cret"}'`
	_, err := awsCredentials{t.Context(), aws.NewCredentialsCache(processcreds.NewProvider(prints))}.Retrieve()
	require.ErrorContains(t, err, "credential_process")
	require.NotContains(t, err.Error(), "s3cret")
}

// A cutWriter breaks its connection after some bytes of the body.
type cutWriter struct {
	http.ResponseWriter
	left int
}

func (c *cutWriter) Write(p []byte) (int, error) {
	n, err := c.ResponseWriter.Write(p[:min(len(p), c.left)])
	if c.left -= n; n < len(p) {
		c.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

func TestRepliesThatAreCutAreAskedForAgain(t *testing.T) {
	var object []byte
	for i := range 1000 {
		object = fmt.Appendln(object, i)
	}
	var lists, puts, versions atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cut := &cutWriter{w, 200}
		switch {
		case r.Method == http.MethodPut:
			if body, _ := io.ReadAll(r.Body); puts.Add(1) == 1 || !bytes.Contains(body, object) {
				panic(http.ErrAbortHandler)
			}
			return
		case r.URL.Query().Has("prefix"):
			if lists.Add(1) == 1 {
				cut.left = 30
			}
			fmt.Fprint(cut, "<ListBucketResult><Contents><Key>eu/a/b</Key><Size>7</Size></Contents></ListBucketResult>")
			return
		case strings.HasSuffix(r.URL.Path, "/dead"):
			cut.left = 0
		case strings.HasSuffix(r.URL.Path, "/changing"):
			versions.Add(1)
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, versions.Load()))
		http.ServeContent(cut, r, "", time.Now(), bytes.NewReader(object))
	}))
	defer server.Close()
	isolate(t, "max_attempts = 2")
	p := open(t, "region=r&endpoint="+server.URL)

	var got bytes.Buffer
	require.NoError(t, p.Get(t.Context(), "x", &got))
	require.Equal(t, object, got.Bytes())
	require.ErrorIs(t, p.Get(t.Context(), "dead", io.Discard), io.ErrUnexpectedEOF)
	require.ErrorContains(t, p.Get(t.Context(), "changing", io.Discard), "the same object")
	sizes, err := p.List(t.Context(), "a/")
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"a/b": 7}, sizes)
	require.NoError(t, p.Put(t.Context(), "x", bytes.NewBuffer(object), int64(len(object))))
}
