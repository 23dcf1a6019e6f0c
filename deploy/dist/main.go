// Command dist builds a release: for each architecture an archive with the binary, one image for all of them, and their checksums.
//
// It needs only Go. The same commit and Go version give the same bytes.
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/release"
)

// shipped are the repository's files that go beside the binary.
var shipped = []string{"LICENSE", "CHANGELOG.md", "deploy/alerts.yaml", "deploy/dashboard.json", "deploy/fanout@.service"}

func main() {
	out := flag.String("out", "dist", "the folder for the release's files")
	architectures := flag.String("arch", "amd64,arm64", "the architectures to build for")
	flag.Parse()
	log.SetFlags(0)
	if err := run(*out, strings.Split(*architectures, ",")); err != nil {
		log.Fatal("dist: ", err)
	}
}

func run(out string, architectures []string) error {
	const prefix = "fanout-" + release.Name
	binaries, products := map[string][]byte{}, map[string][]byte{}
	var err error
	for _, arch := range architectures {
		log.Printf("building for linux/%s", arch)
		if binaries[arch], err = build(arch); err != nil {
			return err
		}
		folder := prefix + ".linux-" + arch
		if products[folder+".tar.gz"], err = pack(folder, binaries[arch]); err != nil {
			return err
		}
	}
	products[prefix+".oci.tar"] = imageArchive(binaries)
	return publish(out, products)
}

// pack returns the archive that users download.
func pack(folder string, binary []byte) ([]byte, error) {
	files := []file{{path: folder + "/fanout", mode: 0o755, content: binary}}
	for _, path := range shipped {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("%w: run this in the repository's root", err)
		}
		files = append(files, file{path: folder + "/" + filepath.Base(path), mode: 0o644, content: content})
	}
	return gzipped(tarOf(files)), nil
}

func publish(out string, products map[string][]byte) error {
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	var sums []byte
	for _, name := range slices.Sorted(maps.Keys(products)) {
		if err := os.WriteFile(filepath.Join(out, name), products[name], 0o644); err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(products[name]), name)
		fmt.Println(filepath.Join(out, name))
	}
	return os.WriteFile(filepath.Join(out, "SHA256SUMS"), sums, 0o644)
}
