package steps

import "github.com/prometheus/prometheus/model/labels"

// Built returns the labels of a builder that was reset to base. The builder's own would keep as much memory
// as base has, however many labels were dropped, while a row is reserved by the size of those that it has.
func Built(b *labels.Builder, base labels.Labels) labels.Labels {
	const slack = 512 // which spares ordinary series a copy
	built := b.Labels()
	if base.ByteSize() > built.ByteSize()+slack {
		return built.Copy()
	}
	return built
}
