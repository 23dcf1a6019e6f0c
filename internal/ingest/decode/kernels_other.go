//go:build !amd64

package decode

func findFields(c *labelCache, encoded []byte, found []labelNumber) (count, at int) {
	return findFieldsPlainly(c, encoded, found)
}

func joinLabels(c *labelCache, numbers []labelNumber, dropped marks, key []byte, out *sums) {
	joinLabelsPlainly(c, numbers, dropped, key, out)
}

func scanRows(c *labelCache, orders *labelOrders, scan *rowScan) { scanRowsPlainly(c, orders, scan) }
