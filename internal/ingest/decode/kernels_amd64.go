package decode

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2

func findFields(c *labelCache, encoded []byte, found []labelNumber) (count, at int) {
	if hasAVX512 {
		return findFieldsAVX512(c, encoded, found)
	}
	return findFieldsPlainly(c, encoded, found)
}

func joinLabels(c *labelCache, numbers []labelNumber, dropped marks, key []byte, out *sums) {
	if hasAVX512 {
		joinLabelsAVX512(c, numbers, dropped, &key[0], out)
	} else {
		joinLabelsPlainly(c, numbers, dropped, key, out)
	}
}

//go:noescape
func findFieldsAVX512(c *labelCache, encoded []byte, found []labelNumber) (count, at int)

//go:noescape
func joinLabelsAVX512(c *labelCache, numbers []labelNumber, dropped marks, key *byte, out *sums)

func scanRows(c *labelCache, orders *labelOrders, scan *rowScan) {
	if hasAVX512 {
		scanRowsAVX512(c, orders, scan)
	} else {
		scanRowsPlainly(c, orders, scan)
	}
}

//go:noescape
func scanRowsAVX512(c *labelCache, orders *labelOrders, scan *rowScan)
