//go:build !purego

// These are Cells.risesPortable and endsPortable for eight windows at once. Eight items of a packed
// list take a whole number of bytes, so one shuffle and one shift serve for every eight.

#include "go_asm.h"
#include "textflag.h"

DATA eightBytes<>+0(SB)/8, $0x0706050403020100
GLOBL eightBytes<>(SB), RODATA|NOPTR, $8

#define CONSTANT(value, z) MOVQ value, AX; VPBROADCASTQ AX, z

#define TABLE R14
#define STRIDE R15
#define LANES Z31 // 0 to 7

// AIM moves a pointer to item DX of a list whose items are R9 bits wide. It sets the bytes from one
// eight to the next, and the vectors for ITEMS.
#define AIM(list, apart, shuffle, shift, mask) \
	MOVQ              Stride_Every(STRIDE), apart       \
	IMULQ             R9, apart                         \
	MOVQ              DX, CX                            \
	IMULQ             R9, CX                            \
	MOVQ              CX, AX                            \
	SHRQ              $3, AX                            \
	ADDQ              AX, list                          \
	ANDQ              $7, CX                            \
	VPBROADCASTQ      CX, Z0                            \
	VPBROADCASTQ      apart, Z1                         \
	VPMULUDQ          LANES, Z1, Z1                     \
	VPADDQ            Z0, Z1, Z1                        \
	VPSRLQ            $3, Z1, Z0                        \
	VPSLLQ            $3, Z0, shift                     \
	VPSUBQ            shift, Z1, shift                  \
	CONSTANT($0x0101010101010101, Z1)                   \
	VPMULLQ           Z1, Z0, Z0                        \
	VPADDQ.BCST       eightBytes<>(SB), Z0, shuffle     \
	MOVQ              $-1, AX                           \
	BZHIQ             R9, AX, AX                        \
	VPBROADCASTQ      AX, mask

#define ITEMS(list, shuffle, shift, mask, z) \
	VMOVDQU64 (list), z            \
	VPERMT2B  64(list), shuffle, z \
	VPSRLVQ   shift, z, z          \
	VPANDQ    mask, z, z

#define AIM_VALUES \
	VPMOVZXBQ eightBytes<>(SB), LANES                 \
	MOVQ      Stride_From(STRIDE), DX                 \
	MOVQ      (Cells_bridges+packed_bytes)(TABLE), BX \
	MOVQ      (Cells_bridges+packed_width)(TABLE), R9 \
	AIM(BX, R13, Z24, Z25, Z27)                       \
	MOVQ      (Cells_heights+packed_bytes)(TABLE), SI \
	MOVQ      (Cells_heights+packed_width)(TABLE), R9 \
	MOVQ      SI, R8                                  \
	AIM(SI, R12, Z20, Z21, Z26)                       \
	ADDQ      Stride_Cells(STRIDE), DX                \
	AIM(R8, R12, Z22, Z23, Z26)

#define FIRST_HEIGHTS(z) ITEMS(SI, Z20, Z21, Z26, z); ADDQ R12, SI
#define LAST_HEIGHTS(z) ITEMS(R8, Z22, Z23, Z26, z); ADDQ R12, R8
#define BRIDGES(z) ITEMS(BX, Z24, Z25, Z27, z); ADDQ R13, BX

// LEFT gives K1 a bit for each of up to eight of the CX windows that are left.
#define LEFT \
	MOVQ    $8, AX     \
	CMPQ    CX, AX     \
	CMOVQLT CX, AX     \
	MOVL    $255, R9   \
	BZHIL   AX, R9, AX \
	KMOVB   AX, K1

// func risesAVX512(c *Cells, s *Stride, ahead int64, factor float64, out *float64, n int)
TEXT ·risesAVX512(SB), NOSPLIT, $0-48
	MOVQ c+0(FP), TABLE
	MOVQ s+8(FP), STRIDE
	AIM_VALUES
	MOVQ         Cells_slope(TABLE), AX
	IMULQ        Stride_Cells(STRIDE), AX
	VPBROADCASTQ AX, Z18
	MOVQ         ahead+16(FP), DX
	VBROADCASTSD factor+24(FP), Z19
	MOVQ         out+32(FP), DI
	MOVQ         n+40(FP), CX

eight:
	LAST_HEIGHTS(Z0)
	FIRST_HEIGHTS(Z1)
	VPADDQ Z18, Z0, Z0
	VPSUBQ Z1, Z0, Z0
	TESTQ  DX, DX
	JZ     scale
	BRIDGES(Z1)
	VPSUBQ Z1, Z0, Z0

scale:
	VCVTQQ2PD Z0, Z0
	VMULPD    Z19, Z0, Z0
	CMPQ      CX, $8
	JLE       last
	VMOVUPD   Z0, (DI)
	ADDQ      $64, DI
	SUBQ      $8, CX
	JMP       eight

last:
	LEFT
	VMOVUPD Z0, K1, (DI)
	VZEROUPPER
	RET

#define LINE Z19 // at each window's first boundary
#define LINE_SPAN Z18
#define LINE_STEP Z17
#define LEAD Z16
#define WIDTH Z15
#define MOST_GAPS Z14
#define ONE Z13
#define ZERO Z12
#define DIVISOR Z11
#define HUNDRED Z10
#define HUNDRED_NINE Z9
#define LOW_16 Z8

#define STORE(z, samples, column) MOVQ column(samples), AX; VMOVDQU64 z, K1, (AX)(DI*1)

// func endsAVX512(c *Cells, s *Stride, edges *byte, first, last *Samples, n int) (suffice bool)
TEXT ·endsAVX512(SB), NOSPLIT, $8-49
	MOVQ c+0(FP), TABLE
	MOVQ s+8(FP), STRIDE
	AIM_VALUES
	MOVQ edges+16(FP), R10
	MOVQ Stride_From(STRIDE), DX
	MOVQ $(8*const_edgeSize), R9
	AIM(R10, R11, Z28, Z29, Z30)

	VPBROADCASTQ Stride_Every(STRIDE), Z0
	VPBROADCASTQ Stride_Cells(STRIDE), Z1
	VPBROADCASTQ Cells_slope(TABLE), Z2
	VPMULLQ      Z0, LANES, LINE
	VPADDQ.BCST  Stride_From(STRIDE), LINE, LINE
	VPMULLQ      Z2, LINE, LINE
	VPADDQ.BCST  Cells_base(TABLE), LINE, LINE
	VPMULLQ      Z1, Z2, LINE_SPAN
	VPMULLQ      Z0, Z2, LINE_STEP
	VPSLLQ       $3, LINE_STEP, LINE_STEP
	VPBROADCASTQ Stride_Lead(STRIDE), LEAD
	CONSTANT($const_CellMillis, WIDTH)
	VPMULLQ      Z1, WIDTH, WIDTH
	VPADDQ       LEAD, WIDTH, WIDTH
	VPMULLQ.BCST Cells_Fullest(TABLE), Z1, MOST_GAPS
	VBROADCASTSD Cells_divisor(TABLE), DIVISOR
	CONSTANT($1, ONE)
	CONSTANT($100, HUNDRED)
	CONSTANT($109, HUNDRED_NINE)
	CONSTANT($0xffff, LOW_16)
	VPXORQ       ZERO, ZERO, ZERO

	MOVQ  Stride_Cells(STRIDE), AX
	LEAQ  (R10)(AX*const_edgeSize), DX // the edges at the windows' ends
	MOVQ  Cells_divisor(TABLE), AX
	MOVQ  AX, divisor-8(SP)
	MOVQ  first+24(FP), R14
	MOVQ  last+32(FP), R15
	MOVQ  n+40(FP), CX
	XORQ  DI, DI
	KXORB K4, K4, K4                   // the lanes that have had a window for which the most gaps do not suffice

eight:
	LEFT

	// This is Edge.Opening. K2 has the windows whose first sample is ahead.
	ITEMS(R10, Z28, Z29, Z30, Z0)
	ITEMS(DX, Z28, Z29, LOW_16, Z3) // after
	ADDQ        R11, R10
	ADDQ        R11, DX
	VPANDQ      LOW_16, Z0, Z1
	VPSRLQ      $16, Z0, Z0
	VPCMPQ      $5, LEAD, Z1, K2         // not less
	VPSUBQ      Z1, LEAD, Z2
	VPADDQ      Z0, LEAD, K2, Z2         // before
	VMOVDQA64.Z ONE, K2, Z4
	STORE(Z4, R14, Samples_Rank)
	VPSUBQ      WIDTH, Z2, Z5
	STORE(Z5, R14, Samples_T)
	VPSUBQ      Z3, ZERO, Z6
	STORE(Z6, R15, Samples_T)

	// This is GapsSuffice.
	VPSUBQ    Z5, Z6, Z6
	VPMULLQ   HUNDRED_NINE, Z6, Z6
	VPMAXSQ   Z2, Z3, Z2
	VPMULUDQ  HUNDRED, Z2, Z2
	VPSUBQ    Z4, MOST_GAPS, Z4
	VPMULLQ   Z4, Z2, Z2
	VPCMPQ    $5, Z6, Z2, K1, K3
	KORB      K3, K4, K4
	VMOVDQA64 MOST_GAPS, Z4
	VPSUBQ    ONE, ZERO, K3, Z4
	STORE(Z4, R15, Samples_Rank)

	FIRST_HEIGHTS(Z0)
	LAST_HEIGHTS(Z1)
	BRIDGES(Z2)
	VPADDQ LINE, Z0, Z0
	VPADDQ Z2, Z0, K2, Z0
	VPADDQ LINE, Z1, Z1
	VPADDQ LINE_SPAN, Z1, Z1
	VPADDQ LINE_STEP, LINE, LINE

	// This is toFloat.
	MOVQ      divisor-8(SP), R9
	TESTQ     R9, R9
	JZ        store
	VCVTQQ2PD Z0, Z0
	VCVTQQ2PD Z1, Z1
	MOVQ      $0x3ff0000000000000, AX
	CMPQ      R9, AX
	JEQ       store
	VDIVPD    DIVISOR, Z0, Z0
	VDIVPD    DIVISOR, Z1, Z1

store:
	STORE(Z0, R14, Samples_V)
	STORE(Z1, R15, Samples_V)
	ADDQ $64, DI
	SUBQ $8, CX
	JGT  eight

	KORTESTB K4, K4
	SETEQ    suffice+48(FP)
	VZEROUPPER
	RET
