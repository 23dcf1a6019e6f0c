package place

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	promconfig "github.com/prometheus/common/config"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/fsync"
)

// OpenConfigured opens the place that a file in the format of Thanos's --objstore.config-file names.
// It sends no request, so a node starts even while its bucket is out of reach.
func OpenConfigured(file string) (_ Place, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("--objstore.config-file %s: %w", file, err)
		}
	}()
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	if text, err = expand(text); err != nil {
		return nil, err
	}
	var kind configFile[yaml.Node]
	if err := kind.decode(text); err != nil {
		return nil, err
	}
	prefix := strings.Trim(kind.Prefix, "/")
	if prefix != "" && !filepath.IsLocal(prefix) {
		return nil, errors.New("its prefix leads out of the bucket")
	}
	switch strings.ToUpper(kind.Type) {
	case "FILESYSTEM":
		var f configFile[folderConfig]
		if err := f.decode(text); err != nil {
			return nil, err
		}
		return f.Config.open(prefix)
	case "S3":
		var f configFile[s3Config]
		if err := f.decode(text); err != nil {
			return nil, err
		}
		return f.Config.open(prefix)
	}
	return nil, fmt.Errorf("its type is %q, but must be S3 or FILESYSTEM. Google's buckets take S3's requests at storage.googleapis.com, with HMAC keys", kind.Type)
}

var variable = regexp.MustCompile(`\$\(\w+\)`)

// expand replaces each $(NAME) from the environment, as Thanos does. One that is not set may only be in a comment.
func expand(text []byte) ([]byte, error) {
	var unset []string
	text = variable.ReplaceAllFunc(text, func(use []byte) []byte {
		if value, isSet := os.LookupEnv(string(use[2 : len(use)-1])); isSet {
			return []byte(value)
		}
		unset = append(unset, string(use))
		return use
	})
	var values any
	if err := yaml.Unmarshal(text, &values); err != nil {
		return nil, err
	}
	for _, use := range unset {
		if strings.Contains(fmt.Sprint(values), use) {
			return nil, fmt.Errorf("it has %s, but the environment has no such variable", use)
		}
	}
	return text, nil
}

type configFile[Config any] struct {
	Type, Prefix string
	Config       Config
}

// decode refuses a field that it does not know, since a misspelt one might leave objects unencrypted.
func (f *configFile[Config]) decode(text []byte) error {
	d := yaml.NewDecoder(bytes.NewReader(text))
	d.KnownFields(true)
	if err := d.Decode(f); err != io.EOF {
		return err
	}
	return errors.New("it is empty")
}

type folderConfig struct{ Directory string }

func (c folderConfig) open(prefix string) (Place, error) {
	if !filepath.IsAbs(c.Directory) {
		return nil, errors.New("config.directory must be an absolute path, which is the same folder for all stores")
	}
	_ = fsync.MkdirAll(c.Directory, 0o755) // or else its requests fail, like those to a bucket that is out of reach
	return Folder(c.Directory).At(prefix), nil
}

type s3Config struct {
	Bucket, Endpoint, Region string
	Insecure                 bool
	AccessKey                string            `yaml:"access_key"`
	SecretKey                string            `yaml:"secret_key"`
	SessionToken             string            `yaml:"session_token"`
	SignatureV2              bool              `yaml:"signature_version2"`
	AWSSDKAuth               bool              `yaml:"aws_sdk_auth"` // which is how keys are found whenever the file has none
	LookupType               string            `yaml:"bucket_lookup_type"`
	DisableDualstack         bool              `yaml:"disable_dualstack"`
	DisableMultipart         bool              `yaml:"disable_multipart"`
	PartSize                 uint64            `yaml:"part_size"`
	MaxRetries               int               `yaml:"max_retries"`
	UserMetadata             map[string]string `yaml:"put_user_metadata"`
	STSEndpoint              string            `yaml:"sts_endpoint"`
	ListVersion              string            `yaml:"list_objects_version"`
	HTTP                     httpConfig        `yaml:"http_config"`
	SSE                      sseConfig         `yaml:"sse_config"`

	// These two have no effect.
	Trace          any
	SendContentMD5 bool `yaml:"send_content_md5"`
}

type httpConfig struct {
	InsecureSkipVerify bool `yaml:"insecure_skip_verify"`
	TLS                struct {
		CAFile             string `yaml:"ca_file"`
		CertFile           string `yaml:"cert_file"`
		KeyFile            string `yaml:"key_file"`
		ServerName         string `yaml:"server_name"`
		InsecureSkipVerify bool   `yaml:"insecure_skip_verify"`
	} `yaml:"tls_config"`
	Tuning map[string]any `yaml:",inline"` // timeouts and counts of connections, which have no effect
}

func (c httpConfig) tls() (*tls.Config, error) {
	return promconfig.NewTLSConfig(&promconfig.TLSConfig{
		CAFile: c.TLS.CAFile, CertFile: c.TLS.CertFile, KeyFile: c.TLS.KeyFile, ServerName: c.TLS.ServerName,
		InsecureSkipVerify: c.InsecureSkipVerify || c.TLS.InsecureSkipVerify,
	})
}

type sseConfig struct {
	Type       string
	KMSKey     string            `yaml:"kms_key_id"`
	KMSContext map[string]string `yaml:"kms_encryption_context"`
	KeyFile    string            `yaml:"encryption_key"`
}

func (c sseConfig) encryption() (encrypt.ServerSide, error) {
	switch c.Type {
	case "":
		return nil, nil
	case "SSE-S3":
		return encrypt.NewSSE(), nil
	case "SSE-KMS":
		if c.KMSKey == "" {
			return nil, errors.New("SSE-KMS needs config.sse_config.kms_key_id")
		}
		if len(c.KMSContext) == 0 {
			return encrypt.NewSSEKMS(c.KMSKey, nil)
		}
		return encrypt.NewSSEKMS(c.KMSKey, c.KMSContext)
	case "SSE-C":
		key, err := os.ReadFile(c.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("config.sse_config.encryption_key: %w", err)
		}
		return encrypt.NewSSEC(key)
	}
	return nil, fmt.Errorf("config.sse_config.type is %q, but must be SSE-S3, SSE-KMS or SSE-C", c.Type)
}

const (
	// configuredAttempts is few, since a query may be waiting, and all other work is tried again later.
	configuredAttempts = 3
	// idleConnections is as many as a store's reads use at once.
	idleConnections = 64
)

var lookupTypes = map[string]minio.BucketLookupType{"": minio.BucketLookupAuto, "auto": minio.BucketLookupAuto, "virtual-hosted": minio.BucketLookupDNS, "path": minio.BucketLookupPath}

func (c s3Config) open(prefix string) (Place, error) {
	lookup, known := lookupTypes[c.LookupType]
	switch {
	case s3utils.CheckValidBucketName(c.Bucket) != nil:
		return nil, fmt.Errorf("config.bucket is %q, which is not the name of a bucket", c.Bucket)
	case c.Endpoint == "" || strings.Contains(c.Endpoint, "/"):
		return nil, errors.New("config.endpoint must be HOST or HOST:PORT, such as s3.eu-west-1.amazonaws.com. For plain HTTP, also set config.insecure")
	case (c.AccessKey == "") != (c.SecretKey == ""):
		return nil, errors.New("give both config.access_key and config.secret_key, or neither")
	case c.STSEndpoint != "":
		return nil, errors.New("config.sts_endpoint is not read: set AWS_ENDPOINT_URL_STS in its place")
	case c.ListVersion != "" && c.ListVersion != "v2":
		return nil, errors.New("config.list_objects_version can only be v2")
	case !known:
		return nil, errors.New("config.bucket_lookup_type must be auto, virtual-hosted or path")
	}
	b := bucket{name: c.Bucket, attempts: cmp.Or(max(c.MaxRetries, 0), configuredAttempts)}
	b.put = minio.PutObjectOptions{UserMetadata: c.UserMetadata, PartSize: c.PartSize, DisableMultipart: c.DisableMultipart}
	for name, value := range c.UserMetadata {
		if strings.EqualFold(name, "X-Amz-Storage-Class") { // Thanos takes it there, but minio refuses it as metadata.
			b.put.StorageClass = value
			delete(b.put.UserMetadata, name)
		}
	}
	options := &minio.Options{Secure: !c.Insecure, Region: c.Region, MaxRetries: b.attempts, BucketLookup: lookup}
	var credentialsErr, transportErr, err error
	options.Creds, credentialsErr = c.credentials()
	options.Transport, transportErr = c.transport()
	b.put.ServerSideEncryption, err = c.SSE.encryption()
	if err := errors.Join(credentialsErr, transportErr, err); err != nil {
		return nil, err
	}
	if b.client, err = minio.New(c.Endpoint, options); err != nil {
		return nil, err
	}
	b.client.SetS3EnableDualstack(!c.DisableDualstack)
	return b.At(prefix), nil
}

// credentials are the file's, or else those that AWS's own tools would find at the time of a request.
func (c s3Config) credentials() (*credentials.Credentials, error) {
	switch {
	case c.AccessKey != "" && c.SignatureV2:
		return credentials.NewStaticV2(c.AccessKey, c.SecretKey, c.SessionToken), nil
	case c.AccessKey != "":
		return credentials.NewStaticV4(c.AccessKey, c.SecretKey, c.SessionToken), nil
	}
	settings, err := config.LoadDefaultConfig(context.Background(), config.WithRegion(c.Region))
	if err != nil {
		return nil, fmt.Errorf("read AWS's settings: %w", err)
	}
	return credentials.New(awsCredentials{context.Background(), settings.Credentials}), nil
}

func (c s3Config) transport() (t *http.Transport, err error) {
	t = transport(aws.Config{HTTPClient: awshttp.NewBuildableClient()})
	t.MaxIdleConnsPerHost = idleConnections
	t.TLSClientConfig, err = c.HTTP.tls()
	return t, err
}
