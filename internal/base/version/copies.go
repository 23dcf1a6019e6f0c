package version

// StoresCopies reports whether a cluster at this version stores the samples of every sender of an HA group, and not one sender's.
func (v Cluster) StoresCopies() bool { return v >= V4 }
