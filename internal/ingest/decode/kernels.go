package decode

import "github.com/fanoutdb/fanout/internal/base/topology"

// The two loops over every label of every series. Processors with AVX-512 run the same in kernels_amd64.s.

// A label of version 1.0 is found by its bytes if it has so many. The length of such a field takes one byte.
const shortestField, longestField = 8, 2 + 0x7f

// findFieldsPlainly looks up the labels at the start of encoded, up to the first that the cache lacks. It puts
// their numbers in found while that has room, and returns how many they are, and how many bytes they take.
func findFieldsPlainly(c *labelCache, encoded []byte, found []labelNumber) (count, at int) {
	for ; count < len(found) && at+shortestField <= len(encoded) && encoded[at] == byte(v1Label); count++ {
		end := at + 2 + int(encoded[at+1])
		if end > len(encoded) || end < at+shortestField {
			break
		}
		n := *c.fieldSlot(encoded[at:end])
		if c.labels[n].field != view(encoded[at:end]) {
			break
		}
		found[count], at = n, end
	}
	return count, at
}

// sums are what the labels of a series come to.
type sums struct {
	// These leave out the labels that are dropped.
	hash, jobHash, instanceHash topology.Hash
	keyBytes                    int

	marks     marks
	ofSender  uint64 // ends with the numbers of the labels that have senderMarks
	ascending int    // how many labels have a higher order than the one before
}

// pairSlack is how far joinLabels may read past the last pair, and write past the key.
const pairSlack = 64

// joinLabelsPlainly writes the key of some labels, without those that have any of the marks dropped.
func joinLabelsPlainly(c *labelCache, numbers []labelNumber, dropped marks, key []byte, out *sums) {
	var s sums
	var before uint64
	for _, n := range numbers {
		l := &c.labels[n]
		if l.order > before {
			s.ascending++
		}
		if l.marks&senderMarks != 0 {
			s.ofSender = s.ofSender<<16 | uint64(n)
		}
		before, s.marks = l.order, s.marks|l.marks
		if l.marks&dropped == 0 {
			s.hash, s.jobHash, s.instanceHash = s.hash+l.hash, s.jobHash+l.jobHash, s.instanceHash+l.instanceHash
			s.keyBytes += copy(key[s.keyBytes:], c.pairs[l.pairAt:][:l.pairBytes])
		}
	}
	*out = s
}
