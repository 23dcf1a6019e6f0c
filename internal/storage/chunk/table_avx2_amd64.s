//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8

#define BROADCAST(from, x, y) VMOVD from, x; VPBROADCASTD x, y

// GATHER leaves the next eight items in Y0, with their base and sign. The last four lie in the 16 bytes from R9 on.
#define GATHER \
	VMOVDQU     (SI), X0               \
	VINSERTI128 $1, (SI)(R9*1), Y0, Y0 \
	VPSHUFB     Y1, Y0, Y0             \
	VPSRLVD     Y2, Y0, Y0             \
	VPAND       Y3, Y0, Y0             \
	VPXOR       Y4, Y0, Y0             \
	VPADDD      Y5, Y0, Y0

// func addEveryAVX2(p *packed, out *int32, n, from, every int, base, sign int32)
//
// Its registers are those of addEveryAVX512.
TEXT ·addEveryAVX2(SB), NOSPLIT, $0-48
	MOVQ  p+0(FP), BX
	MOVQ  out+8(FP), DI
	MOVQ  packed_width(BX), CX
	MOVQ  from+24(FP), SI
	IMULQ CX, SI
	MOVQ  every+32(FP), DX
	IMULQ CX, DX

	VPMOVZXBD    lanes<>(SB), Y1
	BROADCAST(DX, X0, Y0)
	VPMULLW      Y0, Y1, Y1
	MOVL         SI, AX
	ANDL         $7, AX
	BROADCAST(AX, X0, Y0)
	VPADDD       Y0, Y1, Y1
	VPSLLD       $29, Y1, Y2
	VPSRLD       $29, Y2, Y2
	VPSRLD       $3, Y1, Y1
	VPSHUFD      $0, Y1, Y0
	VPSUBD       Y0, Y1, Y1
	LEAQ         (AX)(DX*4), R9
	SHRQ         $3, R9
	MOVL         $0x01010101, AX
	BROADCAST(AX, X0, Y0)
	VPMULLD      Y0, Y1, Y1
	VPBROADCASTD lanes<>(SB), Y0
	VPADDD       Y0, Y1, Y1
	MOVL         $1, AX
	SHLL         CX, AX
	DECL         AX
	BROADCAST(AX, X3, Y3)
	SHRQ         $3, SI
	ADDQ         packed_bytes(BX), SI

	MOVL  sign+44(FP), AX
	MOVL  base+40(FP), R8
	SARL  $31, AX
	SUBL  AX, R8
	BROADCAST(AX, X4, Y4)
	BROADCAST(R8, X5, Y5)
	MOVQ  n+16(FP), CX
	SUBQ  $8, CX
	JLE   last

loop:
	GATHER
	VPADDD  (DI), Y0, Y0
	VMOVDQU Y0, (DI)
	ADDQ    DX, SI
	ADDQ    $32, DI
	SUBQ    $8, CX
	JGT     loop

last:
	GATHER
	ADDL      $8, CX
	BROADCAST(CX, X1, Y1)
	VPMOVZXBD lanes<>(SB), Y2
	VPCMPGTD  Y2, Y1, Y1
	VPAND     Y1, Y0, Y0
	VPADDD    (DI), Y0, Y0
	VMOVDQU   Y0, (DI)
	VZEROUPPER
	RET

// func runningTotalsAVX2(list *int32, n int)
TEXT ·runningTotalsAVX2(SB), NOSPLIT, $0-16
	MOVQ  list+0(FP), DI
	MOVQ  n+8(FP), CX
	MOVL  $7, AX
	BROADCAST(AX, X3, Y3)
	VPXOR Y2, Y2, Y2 // the total so far

loop:
	VMOVDQU    (DI), Y0
	VPSLLDQ    $4, Y0, Y1
	VPADDD     Y1, Y0, Y0
	VPSLLDQ    $8, Y0, Y1
	VPADDD     Y1, Y0, Y0
	VPSHUFD    $0xff, Y0, Y1
	VPERM2I128 $0x08, Y1, Y1, Y1
	VPADDD     Y1, Y0, Y0
	VPADDD     Y2, Y0, Y1
	VMOVDQU    Y1, (DI)
	VPERMD     Y0, Y3, Y0
	VPADDD     Y0, Y2, Y2
	ADDQ       $32, DI
	SUBQ       $8, CX
	JGT        loop
	VZEROUPPER
	RET

// The rest take a positive multiple of eight items of 64 bits. Each two of those lie in 16 bytes.

DATA everyByte<>+0(SB)/8, $0
DATA everyByte<>+8(SB)/8, $0x0808080808080808
GLOBL everyByte<>(SB), RODATA|NOPTR, $16

// SHUFFLE_FOUR takes the first bit of each of four items, and leaves their shifts there.
#define SHUFFLE_FOUR(bits, shuffle) \
	VPSRLQ      $3, bits, shuffle        \
	VPUNPCKLQDQ shuffle, shuffle, Y0     \
	VPSUBQ      Y0, shuffle, shuffle     \
	VPSHUFB     Y6, shuffle, shuffle     \
	VPADDB      Y7, shuffle, shuffle     \
	VPSLLQ      $61, bits, bits          \
	VPSRLQ      $61, bits, bits

// UNPACKER takes the list in BX, and the first item in SI. It leaves where the first pair is in SI, and how far on the next
// three are in R8, R9 and R10. DX is the width, and so the bytes of eight items.
#define UNPACKER \
	MOVQ           packed_width(BX), DX  \
	IMULQ          DX, SI                \
	MOVQ           SI, AX                \
	ANDQ           $7, AX                \
	SHRQ           $3, SI                \
	ADDQ           packed_bytes(BX), SI  \
	LEAQ           (AX)(DX*2), R8        \
	LEAQ           (R8)(DX*2), R9        \
	LEAQ           (R9)(DX*2), R10       \
	SHRQ           $3, R8                \
	SHRQ           $3, R9                \
	SHRQ           $3, R10               \
	VPBROADCASTQ   packed_width(BX), Y1  \
	VPCMPEQQ       Y0, Y0, Y0            \
	VPSLLVQ        Y1, Y0, Y12           \
	VPXOR          Y0, Y12, Y12          \
	VMOVQ          AX, X0                \
	VPBROADCASTQ   X0, Y0                \
	VPMOVZXBQ      lanes<>(SB), Y8       \
	VPMULUDQ       Y1, Y8, Y8            \
	VPADDQ         Y0, Y8, Y8            \
	VPSLLQ         $2, Y1, Y1            \
	VPADDQ         Y1, Y8, Y10           \
	VBROADCASTI128 everyByte<>(SB), Y6   \
	VPBROADCASTQ   lanes<>(SB), Y7       \
	SHUFFLE_FOUR(Y8, Y9)                 \
	SHUFFLE_FOUR(Y10, Y11)

// UNPACK leaves the next eight items in Y0 and Y1.
#define UNPACK \
	VMOVDQU     (SI), X0                \
	VMOVDQU     (SI)(R9*1), X1          \
	VINSERTI128 $1, (SI)(R8*1), Y0, Y0  \
	VINSERTI128 $1, (SI)(R10*1), Y1, Y1 \
	VPSHUFB     Y9, Y0, Y0              \
	VPSHUFB     Y11, Y1, Y1             \
	VPSRLVQ     Y8, Y0, Y0              \
	VPSRLVQ     Y10, Y1, Y1             \
	VPAND       Y12, Y0, Y0             \
	VPAND       Y12, Y1, Y1             \
	ADDQ        DX, SI

#define STORE_EIGHT VMOVDQU Y0, (DI); VMOVDQU Y1, 32(DI); ADDQ $64, DI; SUBQ $8, CX

// func unpackAVX2(p *packed, from int, base int64, out *int64, n int)
TEXT ·unpackAVX2(SB), NOSPLIT, $0-40
	MOVQ         p+0(FP), BX
	MOVQ         from+8(FP), SI
	MOVQ         out+24(FP), DI
	MOVQ         n+32(FP), CX
	UNPACKER
	VPBROADCASTQ base+16(FP), Y2

loop:
	UNPACK
	VPADDQ Y2, Y0, Y0
	VPADDQ Y2, Y1, Y1
	STORE_EIGHT
	JGT    loop
	VZEROUPPER
	RET

// ACCUMULATE adds the base (Y2) to four items, and then their running total to that in Y3.
#define ACCUMULATE(items) \
	VPADDQ     Y2, items, items  \
	VPSLLDQ    $8, items, Y4     \
	VPADDQ     Y4, items, items  \
	VPSHUFD    $0xee, items, Y4  \
	VPERM2I128 $0x08, Y4, Y4, Y4 \
	VPADDQ     Y4, items, items  \
	VPERMQ     $0xff, items, Y4  \
	VPADDQ     Y3, items, items  \
	VPADDQ     Y4, Y3, Y3

// func accumulateAVX2(p *packed, from int, base, sum int64, out *int64, n int)
TEXT ·accumulateAVX2(SB), NOSPLIT, $0-48
	MOVQ         p+0(FP), BX
	MOVQ         from+8(FP), SI
	MOVQ         out+32(FP), DI
	MOVQ         n+40(FP), CX
	UNPACKER
	VPBROADCASTQ base+16(FP), Y2
	VPBROADCASTQ sum+24(FP), Y3

loop:
	UNPACK
	ACCUMULATE(Y0)
	ACCUMULATE(Y1)
	STORE_EIGHT
	JGT loop
	VZEROUPPER
	RET

// func sumAVX2(p *packed, from, n int) int64
TEXT ·sumAVX2(SB), NOSPLIT, $0-32
	MOVQ  p+0(FP), BX
	MOVQ  from+8(FP), SI
	MOVQ  n+16(FP), CX
	UNPACKER
	VPXOR Y2, Y2, Y2

loop:
	UNPACK
	VPADDQ       Y1, Y0, Y0
	VPADDQ       Y0, Y2, Y2
	SUBQ         $8, CX
	JGT          loop
	VEXTRACTI128 $1, Y2, X0
	VPADDQ       X0, X2, X2
	VPSRLDQ      $8, X2, X0
	VPADDQ       X0, X2, X2
	VMOVQ        X2, ret+24(FP)
	VZEROUPPER
	RET
