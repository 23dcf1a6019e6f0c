package place

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// thanosFile has each kind of field that Thanos's configuration of S3 has.
const thanosFile = `type: S3
config:
  bucket: metrics
  endpoint: ENDPOINT
  region: eu-west-3
  disable_dualstack: false
  aws_sdk_auth: false
  access_key: id
  insecure: true
  signature_version2: false
  secret_key: secret
  session_token: ""
  put_user_metadata: {}
  http_config:
    idle_conn_timeout: 1m30s
    response_header_timeout: 2m
    insecure_skip_verify: false
    max_idle_conns: 100
    tls_config: {ca_file: "", cert_file: "", key_file: "", server_name: "", insecure_skip_verify: false}
    disable_compression: false
  trace: {enable: false}
  list_objects_version: ""
  bucket_lookup_type: auto
  send_content_md5: true
  disable_multipart: false
  part_size: 67108864
  sse_config: {type: SSE-S3, kms_key_id: "", kms_encryption_context: {}, encryption_key: ""}
  sts_endpoint: ""
  max_retries: 0
prefix: eu/
`

func TestThanossFileOpensABucketAndAFolder(t *testing.T) {
	isolate(t, "")
	const text = "0123456789"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/metrics/eu/digits":
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case r.Method == http.MethodGet:
			http.ServeContent(w, r, "", time.Now(), strings.NewReader(text))
		case r.Header.Get("X-Amz-Server-Side-Encryption") != "AES256":
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	for _, config := range []string{strings.Replace(thanosFile, "ENDPOINT", server.Listener.Addr().String(), 1), "{type: filesystem, prefix: eu, config: {directory: " + t.TempDir() + "}}"} {
		p, err := OpenConfigured(file(t, []byte(config)))
		require.NoError(t, err)
		require.NoError(t, p.Put(t.Context(), "digits", strings.NewReader(text), int64(len(text))))
		for offset := range int64(7) {
			var got bytes.Buffer
			require.NoError(t, p.GetRange(t.Context(), "digits", offset, 4, &got))
			require.Equal(t, text[offset:offset+4], got.String())
		}
		require.ErrorIs(t, p.GetRange(t.Context(), "digits", 7, 4, io.Discard), ErrCutShort)
		require.ErrorIs(t, p.Get(t.Context(), "letters", io.Discard), fs.ErrNotExist)
	}
}

func TestAFaultyFileIsRefusedWithoutItsSecret(t *testing.T) {
	isolate(t, "")
	const s3 = "type: S3\nconfig: {bucket: metrics, access_key: id, secret_key: s3cret, "
	for config, want := range map[string]string{
		"":          "empty",
		"type: GCS": "S3 or FILESYSTEM",
		"{type: FILESYSTEM, config: {directory: here}}":             "absolute",
		"{type: FILESYSTEM, prefix: ../x, config: {directory: /x}}": "prefix",
		s3 + "endpoint: 'http://127.0.0.1:1'}":                      "HOST:PORT",
		s3 + "endpoint: '127.0.0.1:1', region: $(NEVER_SET)}":       "$(NEVER_SET)",
		s3 + "endpoint: '127.0.0.1:1', sse_confg: {}}":              "sse_confg",
		s3 + "endpoint: '127.0.0.1:1', sse_config: {type: AES}}":    "SSE-KMS",
	} {
		_, err := OpenConfigured(file(t, []byte(config)))
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), "s3cret")
	}
}

func TestVariablesAndTheStorageClassAreAsInThanos(t *testing.T) {
	isolate(t, "", "S3_KEY=history")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=history/") || r.Header.Get("X-Amz-Storage-Class") != "STANDARD_IA" {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	config := strings.NewReplacer("ENDPOINT", server.Listener.Addr().String(), "access_key: id", "access_key: $(S3_KEY) # or $(NEVER_SET)",
		"put_user_metadata: {}", "put_user_metadata: {x-amz-storage-class: STANDARD_IA}").Replace(thanosFile)
	p, err := OpenConfigured(file(t, []byte(config)))
	require.NoError(t, err)
	require.NoError(t, p.Put(t.Context(), "x", strings.NewReader("x"), 1))
}
