package typed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// check takes, for each text, the value that it means, or "!" and the cause of its refusal.
func check[T any](t *testing.T, parse func(string) (T, error), cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		got, err := parse(text)
		if cause, refused := strings.CutPrefix(want, "!"); !refused {
			assert.NoError(t, err, text)
			assert.Equal(t, want, fmt.Sprint(got), text)
		} else if assert.ErrorContains(t, err, cause, text) {
			assert.NotContains(t, err.Error(), "secret")
		}
	}
}

func TestAmounts(t *testing.T) {
	check(t, Count, map[string]string{
		"0": "0", "010": "10", " 7\r": "7", "3,000,000": "3000000", "3_000_000": "3000000", "4M": "4000000", "4.1M": "4100000",
		"500k": "500000", "2e+06": "2000000", "1.5e6": "1500000", "2500000.0": "2500000", "0.0": "0",
		"2.5": "!fraction", ".0": "!fraction", "3.000.0": "!fraction",
		"3.000": "!fraction", "3.000.000": "!fraction", "1,5M": "!comma", "1,500M": "!comma", "30,00": "!comma", "0,500": "!comma",
		"4GiB": "!units", "2B": "!units", "-1": "!negative", "": "!one number", "0x10": "!one number", "1e30": "!too large",
	})
	check(t, func(text string) (int64, error) { return Size(text, 1024) }, map[string]string{
		"1.5GiB": "1610612736", "1.5 gib": "1610612736", "4Gi": "4294967296", "4G": "4000000000", "1,048,576": "1048576", ".5MiB": "524288",
		"1,5GiB": "!comma", "1,024MiB": "!comma", "1.2.3GB": "!one point", "512": "!or more", "4 gigs": "!units", "50%": "!one number", "16EiB": "!too large",
	})
	check(t, List(ID), map[string]string{"010": "[10]", "1, 2": "[1 2]", "0x1": "!digits", "1-3": "!digits", ",": "!empty"})
}

func TestTimes(t *testing.T) {
	check(t, func(text string) (time.Duration, error) { return Duration(text, time.Second) }, map[string]string{
		"1d": "24h0m0s", "1.5h": "1h30m0s", " 90s\n": "1m30s", "30": "!units", "6M": "!units", "1,5h": "!units", "1.5d": "!fraction", "-1h": "!1s or more",
	})
	inUTC := func(text string) (string, error) {
		at, err := Time(text)
		return at.UTC().Format(time.RFC3339Nano), err
	}
	check(t, inUTC, map[string]string{
		"2026-01-31 13:00:00+01:00": "2026-01-31T12:00:00Z", "2026-01-31": "2026-01-31T00:00:00Z", "1769860800.5": "2026-01-31T12:00:00.5Z",
		"2026-01-31T13:00:00+0100": "2026-01-31T12:00:00Z", "2026-01-31 07:00:00.25 -05:00": "2026-01-31T12:00:00.25Z", "2026-01-31 12:00 UTC": "2026-01-31T12:00:00Z",
		"2026-01-31 12:00": "!no time zone", "2026-01-31 12:00:00 CST": "!not a time",
		"2026-01-31T12:00:00": "!no time zone", "1769860800000": "!Unix seconds", "20260131": "!not a time", "01/02/2026": "!not a time",
	})
}

func TestURLs(t *testing.T) {
	check(t, PublicURL, map[string]string{
		"https://metrics.example/prom/": "https://metrics.example/prom", " HTTP://[::1]:80// ": "http://[::1]:80",
		"fanout.example.com": "!http://", "localhost:9090": "!http://", "http:/a": "!http://", "http://": "!no host", "http://:9090": "!no host",
		"http://a:99999": "!port", "http://a:": "!port", "http://http://a": "!more than one", "http://a/?x=1": "!query", "http://a/#/alerts": "!#",
		"http://u:secret@a": "!credentials", "http://u:secret%@a": "!percent", "http://u:1/secret@a": "!percent", "u:secret@a": "!http://",
	})
	check(t, APIURLs, map[string]string{
		"http://a/,http://b/": "[http://a http://b]", "http://a:1, https://b/am http://c,": "[http://a:1 https://b/am http://c]",
		"http://u:p,q@a/api/v2/alerts": "[http://u:p,q@a]",
		"http://a/,b:9093":             "!list", "http://a,b": "!host name", "dnssrv+http://a": "!DNS", "": "!http://",
	})
	check(t, RoutePrefix, map[string]string{"prom/": "/prom", "": "/", "https://a/prom": "!plain path", "/a,/b": "!plain path"})
	header := func(text string) (string, error) {
		name, value, err := Header(text)
		return name + "|" + value, err
	}
	check(t, header, map[string]string{"A: b=c": "A|b=c", "A=b: c": "A|b: c", "Bearer secret": "!a name", "A: secret\nB: c": "!one line"})
	check(t, HeaderName, map[string]string{"X-User ": "X-User", "X-User:": "!header", "A,B": "!one"})
}

func TestAddresses(t *testing.T) {
	address := func(text string) (string, error) {
		host, port, err := Address(text, 9095)
		return fmt.Sprint(host, " ", port), err
	}
	check(t, address, map[string]string{
		"m1": "m1 9095", " m1.example.:80": "m1.example. 80", "[::1]": "::1 9095", "[::1]:1": "::1 1",
		"http://m1:9095": "!URL", "m1:0": "!port", "m1:x": "!port", ":80": "!no host", "9095": "!host name", "10.0.0.256": "!host name",
		"m1;m2": "!host name", "fd00::1:9095": "!brackets",
	})
	check(t, ListenAddress, map[string]string{":0": ":0", "[::]:80 ": "[::]:80", "9090": "!colon", "http://a:1": "!URL", "a:": "!port", "*:80": "!host name"})
}

func TestPlaces(t *testing.T) {
	t.Setenv("HOME", "/home/u")
	t.Chdir("/")
	check(t, Place, map[string]string{
		"a/b/": "{/a/b   <nil> }", "~/b": "{/home/u/b   <nil> }", "./a:b": "{/a:b   <nil> }", "S3://metrics": "{ metrics  <nil> }",
		"s3://metrics/a/b?endpoint=http://s:1/&region=eu-west-3": "{ metrics a/b/ http://s:1 eu-west-3}",

		"s3:/metrics/x": "!s3://", "s3:metrics": "!s3://", "s3//metrics": "!s3://", "gs://metrics": "!s3://", "me@host:/x": "!s3://", "metrics?endpoint=x": "!s3://",
		"": "!empty", "-": "!standard input", "$HOME/x": "!shell", "s3:///x": "!empty", "s3://minio:9000/metrics": "!endpoint", "s3://k:secret@metrics": "!AWS_ACCESS_KEY_ID",
		"s3://metrics?key=secret": "!only endpoint and region", "s3://metrics?endpoint=minio:9000": "!http://", "s3://metrics?endpoint=http://a/b": "!without a path",
		"s3://metrics/x&endpoint=http://a": "!follow a ?", "s3://metrics?region=a?endpoint=http://b": "!not a region",
		"s3://metrics/a//b": "!its prefix", "s3://metrics/./a": "!its prefix", "s3://metrics/a/../b": "!its prefix", "s3://metrics/.": "!its prefix", "s3://metrics/%2e%2e/": "!its prefix",
		"s3://metrics//a/.b..c//": "{ metrics a/.b..c/ <nil> }",
	})
	check(t, Glob, map[string]string{"/none/*.yml": "/none/*.yml", "a.yml,b.yml": "!repeat", "[": "!syntax", "s3://rules/*": "!local"})
}

func TestLabels(t *testing.T) {
	labels := func(text string) (string, error) {
		all := map[string]string{}
		err := Labels(text, all)
		return fmt.Sprintf("%q", all), err
	}
	const both = `map["cluster":"eu1" "env":"prod"]`
	check(t, labels, map[string]string{
		"cluster=eu1,env=prod": both, `{cluster="eu1", env='prod'}`: both, " cluster = eu1 , env=prod,": both,
		`a="b,c=\"d"`: `map["a":"b,c=\"d"]`, "k8s.name=eu west/1:2": `map["k8s.name":"eu west/1:2"]`,
		"a=b c=d": "!quotes", "a=b;c=d": "!quotes", "a=b,c": "!quotes", "a:b": "!NAME=VALUE", "a=": "!empty", `a=""`: "!empty", `a=~"b"`: "!NAME=VALUE",
		"a=“b”": "!quotes", "a=b,a=c": "!both", "__name__=x": "!metric's name", "": "!NAME=VALUE",
	})
	check(t, List(LabelName), map[string]string{"a, __b__": "[a __b__]", "a=b": "!one label"})
}
