package version

import "fmt"

// A Mark says in which formats a data folder or a backup was written.
type Mark struct {
	Version    Cluster `json:"version"`
	Prerelease int     `json:"prerelease,omitempty"`
}

// Mark returns the mark of the data that this build writes in version v, which it must know.
func (v Cluster) Mark() Mark { return Mark{v, prereleases[v]} }

// Check returns nil if this build can open data that has the mark. The subject, such as a folder's path, begins the error.
func (m Mark) Check(subject string) error {
	switch {
	case m.Version < V1 || m.Version > Newest:
		return fmt.Errorf("%s has format version %d, and this build knows only %d to %d: run the build that wrote it, or a later one", subject, m.Version, V1, Newest)
	case m != m.Version.Mark():
		return fmt.Errorf("%s has the formats of pre-release %d of cluster version %d, and this build knows only those of pre-release %d: "+
			"run the build that wrote it, and copy the samples with `fanout import`", subject, m.Prerelease, m.Version, prereleases[m.Version])
	}
	return nil
}
