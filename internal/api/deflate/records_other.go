//go:build !amd64

package deflate

func (z *Writer) putUsualRecords(text []byte, bounds []int32) int { return 0 }
