package main

import (
	"encoding/json"
	"encoding/pem"
	"maps"
	"path"
	"slices"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/crypto/x509roots/fallback/bundle"

	"github.com/fanoutdb/fanout/internal/base/release"
)

const nobody = 65534

var schema = specs.Versioned{SchemaVersion: 2}

var imageConfig = oci.ImageConfig{
	User:         "65534:65534",
	Env:          []string{"PATH=/usr/local/bin"},
	Entrypoint:   []string{"fanout"},
	Cmd:          []string{"up", "--dir", "/data/cluster", "--listen", "0.0.0.0:9090"},
	ExposedPorts: map[string]struct{}{"9090/tcp": {}},
	Volumes:      map[string]struct{}{"/data": {}},
	WorkingDir:   "/data",
	Labels:       map[string]string{oci.AnnotationTitle: "Fanout", oci.AnnotationVersion: release.Name, oci.AnnotationLicenses: "Apache-2.0"},
}

// rootFiles are all that the image holds. It has no shell.
func rootFiles(binary []byte) []file {
	var files []file
	for _, folder := range []string{"dev/", "etc/", "etc/ssl/", "etc/ssl/certs/", "proc/", "usr/", "usr/local/", "usr/local/bin/"} {
		files = append(files, file{path: folder, mode: 0o755})
	}
	return append(files,
		file{path: "data/", mode: 0o755, owner: nobody},
		file{path: "tmp/", mode: 0o1777},
		file{path: "etc/passwd", mode: 0o644, content: []byte("nobody:x:65534:65534::/data:/sbin/nologin\n")},
		file{path: "etc/group", mode: 0o644, content: []byte("nobody:x:65534:\n")},
		file{path: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, content: authorities()},
		file{path: "usr/local/bin/fanout", mode: 0o755, content: binary},
	)
}

// authorities returns Mozilla's root certificates. It leaves out those with a constraint, which PEM cannot express.
func authorities() (text []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return text
}

// A layout is the files of an OCI image layout.
type layout []file

// imageArchive returns a tar file of the layout of one image, with a variant for each architecture's binary.
func imageArchive(binaries map[string][]byte) []byte {
	var l layout
	var variants []oci.Descriptor
	for _, arch := range slices.Sorted(maps.Keys(binaries)) {
		variants = append(variants, l.addImage(oci.Platform{OS: "linux", Architecture: arch}, binaries[arch]))
	}
	image := l.addBlob(oci.MediaTypeImageIndex, indexOf(variants...))
	image.Annotations = map[string]string{
		oci.AnnotationRefName:      release.Name,
		"io.containerd.image.name": "localhost/fanout:" + release.Name, // the name under which Docker and Podman load it
	}
	return tarOf(append(l,
		file{path: oci.ImageIndexFile, mode: 0o644, content: indexOf(image)},
		file{path: oci.ImageLayoutFile, mode: 0o644, content: jsonOf(oci.ImageLayout{Version: oci.ImageLayoutVersion})},
	))
}

func (l *layout) addImage(platform oci.Platform, binary []byte) oci.Descriptor {
	layer := tarOf(rootFiles(binary))
	config := oci.Image{Platform: platform, Config: imageConfig, RootFS: oci.RootFS{Type: "layers", DiffIDs: []digest.Digest{digest.FromBytes(layer)}}}
	manifest := l.addBlob(oci.MediaTypeImageManifest, jsonOf(oci.Manifest{
		Versioned: schema,
		MediaType: oci.MediaTypeImageManifest,
		Config:    l.addBlob(oci.MediaTypeImageConfig, jsonOf(config)),
		Layers:    []oci.Descriptor{l.addBlob(oci.MediaTypeImageLayerGzip, gzipped(layer))},
	}))
	manifest.Platform = &platform
	return manifest
}

func (l *layout) addBlob(mediaType string, content []byte) oci.Descriptor {
	sum := digest.FromBytes(content)
	*l = append(*l, file{path: path.Join(oci.ImageBlobsDir, sum.Algorithm().String(), sum.Encoded()), mode: 0o644, content: content})
	return oci.Descriptor{MediaType: mediaType, Digest: sum, Size: int64(len(content))}
}

func indexOf(manifests ...oci.Descriptor) []byte {
	return jsonOf(oci.Index{Versioned: schema, MediaType: oci.MediaTypeImageIndex, Manifests: manifests})
}

func jsonOf(v any) []byte {
	text, err := json.Marshal(v)
	inMemory(err)
	return text
}
