# Building, the demo and the tests need only Go and make.

STATICCHECK = honnef.co/go/tools/cmd/staticcheck@v0.8.2
TESTFLAGS ?=

.PHONY: build dist demo test tiny lint lint-scripts web

build:
	go run ./deploy/build

# Builds a release into dist/: binaries for Linux on amd64 and arm64, and an image. See docs/installing.md.
dist:
	go run ./deploy/dist

# Serves a week of a synthetic fleet until Ctrl-C. LISTEN=host:port moves it off port 9090.
demo: build
	@exec scripts/demo.sh

# Runs the quick tests. TESTFLAGS=-slow runs all, '-run REGEXP' picks from all, and -thorough adds the race detector and all the faults.
test:
	go run ./test/run $(TESTFLAGS)

# Also builds, for the fault checker, bin/fanout-shifted, whose wall clock it can move, and
# bin/fanout-tiny, whose low thresholds also let it reach more paths.
tiny: build
	go run ./test/tiny

lint:
	@unformatted=$$(gofmt -l cmd deploy internal test); test -z "$$unformatted" || { echo "gofmt would change:" $$unformatted; exit 1; }
	go vet ./...
	go run $(STATICCHECK) ./...

# This alone needs shellcheck.
lint-scripts:
	shellcheck .ci/* scripts/*.sh

# Rebuilds the page's bundle, which is committed. Only this and lint-web need Node.js 20.19 or later.
web:
	scripts/web.sh

# Runs ESLint and TypeScript's checker on the page, and fails if its bundle is stale.
.PHONY: lint-web
lint-web:
	scripts/web.sh --check

# Regenerates the Go code of every .proto file, which is committed. This alone needs protoc.
.PHONY: proto
proto:
	go build -o bin/ google.golang.org/protobuf/cmd/protoc-gen-go
	protoc --plugin=bin/protoc-gen-go --go_out=. --go_opt=paths=source_relative $$(find internal -name '*.proto' -not -path '*/node_modules/*')
