# Building, the demo and the tests need only Go and make.

STATICCHECK = honnef.co/go/tools/cmd/staticcheck@v0.8.2
TESTFLAGS ?=

.PHONY: build dist demo test tiny lint web

build:
	go build -o bin/ ./cmd/...

# Builds a release into dist/: binaries for Linux on amd64 and arm64, and an image. See docs/installing.md.
dist:
	go run ./deploy/dist

# Serves a week of a synthetic fleet until Ctrl-C. LISTEN=host:port moves it off port 9090.
demo: build
	@exec scripts/demo.sh

# Go's test cache cannot see that test/ depends on the programs that it builds.
# Its packages run one at a time, since the fault checker holds clusters to deadlines.
# On a small machine so do the faults, which in CI then take an hour.
test:
	go test -timeout 30m $(TESTFLAGS) ./cmd/... ./internal/...
	go test -timeout 80m $(TESTFLAGS) -count=1 -p 1 ./test/...
	@scripts/skipped.sh

# Also builds, for the fault checker, bin/fanout-shifted, whose wall clock it can move, and
# bin/fanout-tiny, whose low thresholds also let it reach more paths.
tiny: build
	go run ./test/tiny

lint:
	@unformatted=$$(gofmt -l cmd deploy internal test); test -z "$$unformatted" || { echo "gofmt would change:" $$unformatted; exit 1; }
	go vet ./...
	go run $(STATICCHECK) ./...

# Rebuilds the page's bundle, which is committed. This alone needs npm.
web:
	cd internal/api/web/ui && npm ci --ignore-scripts && npm run build

# Regenerates the Go code of every .proto file, which is committed. This alone needs protoc.
.PHONY: proto
proto:
	go build -o bin/ google.golang.org/protobuf/cmd/protoc-gen-go
	protoc --plugin=bin/protoc-gen-go --go_out=. --go_opt=paths=source_relative $$(find internal -name '*.proto' -not -path '*/node_modules/*')
