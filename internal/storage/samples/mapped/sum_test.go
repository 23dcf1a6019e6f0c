package mapped

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyAndSumAgreesWithTheLibrary(t *testing.T) {
	random, src := rand.NewChaCha8([32]byte{}), make([]byte, 1200)
	_, _ = random.Read(src)
	for n := range len(src) - 7 {
		from, dst, sum := src[n%7:][:n], make([]byte, n+1), uint32(random.Uint64())
		require.Equal(t, crc32.Update(sum, crc32.IEEETable, from), copyAndSum(dst, from, sum), n)
		require.Equal(t, append(from[:n:n], 0), dst)
	}
}

func BenchmarkCopyAndSum(b *testing.B) {
	for _, n := range []int{256, 832, sectorSize, runSize} {
		for name, f := range map[string]func(dst, src []byte, sum uint32) uint32{"plain": copyAndSumPlain, "fused": copyAndSum} {
			b.Run(fmt.Sprint(n, "/", name), func(b *testing.B) {
				src, dst := make([]byte, n), make([]byte, n)
				b.SetBytes(int64(n))
				for b.Loop() {
					f(dst, src, 0)
				}
			})
		}
	}
}
