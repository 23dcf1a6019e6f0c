package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/fanoutdb/fanout/internal/base/typed"
)

const (
	defaultAttempts = 10
	// silenceLimit ends a connection on which nothing moves, as AWS's command line does.
	silenceLimit = time.Minute
)

// openBucket has AWS's own library read the environment and the profile.
func openBucket(ctx context.Context, at typed.Location) (Place, error) {
	settings, err := config.LoadDefaultConfig(ctx, config.WithRegion(at.Region), config.WithHTTPClient(awshttp.NewBuildableClient()))
	if err != nil {
		return nil, fmt.Errorf("read AWS's settings: %w", err)
	}
	endpoint := at.Endpoint
	if endpoint == nil {
		if endpoint, err = typed.S3Endpoint(cmp.Or(configuredEndpoint(ctx, settings), "https://s3.amazonaws.com")); err != nil {
			return nil, fmt.Errorf("AWS_ENDPOINT_URL, or the profile's endpoint_url: %w", err)
		}
	}
	keys := awsCredentials{ctx, settings.Credentials}
	if _, err := keys.Retrieve(); err != nil {
		return nil, fmt.Errorf("no credentials for s3://%s: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE: %w", at.Bucket, err)
	}
	b := bucket{name: at.Bucket, prefix: at.Prefix, attempts: cmp.Or(settings.RetryMaxAttempts, defaultAttempts)}
	options := &minio.Options{
		Creds: credentials.New(keys), Secure: endpoint.Scheme == "https",
		Region: settings.Region, MaxRetries: b.attempts, Transport: transport(settings),
	}
	if b.client, err = minio.New(endpoint.Host, options); err != nil || at.Region != "" || settings.Region == "" {
		return b, err
	}
	// A default region need not be this bucket's. S3 then names the right one, and AWS's tools follow it.
	// Some servers name it only in an error's body, which a HEAD lacks.
	for first := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, MaxKeys: 1}) {
		options.Region = cmp.Or(minio.ToErrorResponse(first.Err).Region, options.Region)
		break
	}
	b.client, err = minio.New(endpoint.Host, options)
	return b, err
}

// configuredEndpoint prefers the environment to the profile, and in each S3's own endpoint to that of all services.
func configuredEndpoint(ctx context.Context, settings aws.Config) (endpoint string) {
	var ignore *bool
	for _, source := range settings.ConfigSources {
		switch s := source.(type) {
		case config.EnvConfig:
			own, _, _ := s.GetServiceBaseEndpoint(ctx, "S3")
			endpoint, ignore = cmp.Or(endpoint, own, s.BaseEndpoint), cmp.Or(ignore, s.IgnoreConfiguredEndpoints)
		case config.SharedConfig:
			own, _, _ := s.GetServiceBaseEndpoint(ctx, "S3")
			endpoint, ignore = cmp.Or(endpoint, own, s.BaseEndpoint), cmp.Or(ignore, s.IgnoreConfiguredEndpoints)
		}
	}
	if aws.ToBool(ignore) {
		return ""
	}
	return endpoint
}

// transport has AWS's settings for proxies and certificate authorities.
func transport(settings aws.Config) *http.Transport {
	t := settings.HTTPClient.(*awshttp.BuildableClient).GetTransport()
	t.DisableCompression = true // An object's bytes must arrive as they are stored.
	dial := t.DialContext
	t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn}, nil
	}
	return t
}

// A watchedConn fails once it has been silent for silenceLimit.
type watchedConn struct{ net.Conn }

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silenceLimit)) // It fails only if the read will.
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silenceLimit))
	return c.Conn.Write(p)
}

// errCredentialProcess stands in for AWS's error, which quotes all that the program has printed, and so the keys.
var errCredentialProcess = errors.New("the profile's credential_process has failed, or has printed something else than the JSON of current keys: run it by hand to see")

// awsCredentials hands AWS's credentials to minio. AWS's provider caches and renews them.
type awsCredentials struct {
	ctx      context.Context
	provider aws.CredentialsProvider
}

func (a awsCredentials) IsExpired() bool { return true }

func (a awsCredentials) Retrieve() (credentials.Value, error) {
	c, err := a.provider.Retrieve(a.ctx)
	if _, ofProcess := errors.AsType[*processcreds.ProviderError](err); ofProcess {
		err = errCredentialProcess
	}
	return credentials.Value{AccessKeyID: c.AccessKeyID, SecretAccessKey: c.SecretAccessKey, SessionToken: c.SessionToken, SignerType: credentials.SignatureV4}, err
}

func (a awsCredentials) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return a.Retrieve()
}
