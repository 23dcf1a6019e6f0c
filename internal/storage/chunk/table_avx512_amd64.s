//go:build !purego

// These are the twins of the portable functions in table_seek.go, stretch.go and packed.go.

#include "go_asm.h"
#include "textflag.h"
#include "avx512_amd64.h"

// FIRST_LANES sets the low bits of a mask, as many as a register says.
#define FIRST_LANES(n, mask) MOVQ $-1, AX; BZHIQ n, AX, AX; KMOVB AX, mask

// func accumulateAVX512(p *packed, from int, base, sum int64, out *int64, n int)
TEXT ·accumulateAVX512(SB), NOSPLIT, $0-48
	MOVQ         p+0(FP), BX
	MOVQ         out+32(FP), DI
	MOVQ         n+40(FP), CX
	VPMOVZXBQ    lanes<>(SB), Z0
	VPADDQ.BCST  from+8(FP), Z0, Z0
	UNPACKER
	VPBROADCASTQ base+16(FP), Z1
	VPBROADCASTQ sum+24(FP), Z2
	CONSTANT($7, Z6)
	VPXORQ       Z7, Z7, Z7

loop:
	UNPACK
	VPADDQ    Z1, Z3, Z3
	VALIGNQ   $7, Z7, Z3, Z8
	VPADDQ    Z8, Z3, Z3
	VALIGNQ   $6, Z7, Z3, Z8
	VPADDQ    Z8, Z3, Z3
	VALIGNQ   $4, Z7, Z3, Z8
	VPADDQ    Z8, Z3, Z3
	VPADDQ    Z2, Z3, Z9
	SUBQ      $8, CX
	JLE       last
	VMOVDQU64 Z9, (DI)
	VPERMQ    Z3, Z6, Z3
	VPADDQ    Z3, Z2, Z2
	ADDQ      DX, SI
	ADDQ      $64, DI
	JMP       loop

last:
	ADDQ      $8, CX
	FIRST_LANES(CX, K1)
	VMOVDQU64 Z9, K1, (DI)
	VZEROUPPER
	RET

// func sumAVX512(p *packed, from, n int) int64
TEXT ·sumAVX512(SB), NOSPLIT, $0-32
	MOVQ        p+0(FP), BX
	MOVQ        n+16(FP), CX
	VPMOVZXBQ   lanes<>(SB), Z0
	VPADDQ.BCST from+8(FP), Z0, Z0
	UNPACKER
	VPXORQ      Z1, Z1, Z1

loop:
	UNPACK
	CMPQ   CX, $8
	JLE    last
	VPADDQ Z3, Z1, Z1
	ADDQ   DX, SI
	SUBQ   $8, CX
	JMP    loop

last:
	FIRST_LANES(CX, K1)
	VPADDQ  Z3, Z1, K1, Z1
	VALIGNQ $4, Z1, Z1, Z2
	VPADDQ  Z2, Z1, Z1
	VALIGNQ $2, Z1, Z1, Z2
	VPADDQ  Z2, Z1, Z1
	VALIGNQ $1, Z1, Z1, Z2
	VPADDQ  Z2, Z1, Z1
	VMOVQ   X1, ret+24(FP)
	VZEROUPPER
	RET

// The next two take every R8th item of a list. Two vectors hold R9 of those, up to eight, at the places in PLACES.
// The next R9 begin R10 bytes on. K1 has their lanes.
#define PLACES Z16
#define DIVISOR Z17
#define PER_DIVISOR Z18

DATA held<>+0(SB)/8, $0x0303040406080808
DATA held<>+8(SB)/8, $0x0202020202020202
DATA held<>+16(SB)/1, $1
GLOBL held<>(SB), RODATA|NOPTR, $17

#define STRIDER \
	VPMOVZXBQ    lanes<>(SB), PLACES \
	VPBROADCASTQ R8, Z0              \
	VPMULUDQ     Z0, PLACES, PLACES  \
	MOVQ         $16, R9             \
	CMPQ         R8, R9              \
	CMOVQLT      R8, R9              \
	LEAQ         held<>(SB), AX      \
	MOVBQZX      (AX)(R9*1), R9      \
	MOVQ         R8, R10             \
	IMULQ        R9, R10             \
	SHLQ         $3, R10             \
	FIRST_LANES(R9, K1)

// DIVIDER takes the divisor's bits in R13. It leaves R14 zero unless values must be divided.
#define DIVIDER \
	VPBROADCASTQ R13, DIVISOR        \
	MOVQ         ONE_POINT_ZERO, R14 \
	VPBROADCASTQ R14, Z0             \
	VDIVPD       DIVISOR, Z0, PER_DIVISOR \
	XORQ         R13, R14

// func scaleAVX512(s *Stretch, from int, factor, least float64, out *float64, n int) (done int)
TEXT ·scaleAVX512(SB), NOSPLIT, $0-56
	MOVQ         s+0(FP), BX
	MOVQ         Stretch_every(BX), R8
	MOVQ         Stretch_divisor(BX), R13
	MOVQ         Stretch_firsts(BX), SI
	MOVQ         Stretch_bridges(BX), R11
	MOVQ         Stretch_lasts(BX), R12
	STRIDER
	DIVIDER
	VBROADCASTSD factor+16(FP), Z4
	VBROADCASTSD least+24(FP), Z5
	MOVQ         out+32(FP), DI
	MOVQ         from+8(FP), BX // the window
	MOVQ         n+40(FP), CX
	SUBQ         BX, CX
	MOVQ         BX, DX
	IMULQ        R8, DX
	SHLQ         $3, DX

loop:
	CMPQ CX, R9
	JLT  few

step:
	VMOVDQU64 (R12)(DX*1), Z2
	VPERMT2Q  64(R12)(DX*1), PLACES, Z2 // last
	VMOVDQU64 (SI)(DX*1), Z0
	VMOVDQU64 64(SI)(DX*1), Z1
	TESTQ     R11, R11
	JZ        bridged
	VPADDQ    (R11)(DX*1), Z0, Z0
	VPADDQ    64(R11)(DX*1), Z1, Z1

bridged:
	VPERMT2Q  Z1, PLACES, Z0 // first
	TESTQ     R14, R14
	JNZ       fractions
	VCVTQQ2PD Z0, Z0
	VCVTQQ2PD Z2, Z2

converted:
	VSUBPD   Z0, Z2, Z2
	VMULPD   Z5, Z2, Z1
	VCMPPD   $0x11, Z1, Z0, K1, K2 // below
	VMULPD   Z4, Z2, Z2
	VMOVUPD  Z2, K1, (DI)(BX*8)
	KORTESTB K2, K2
	JNZ      stop
	ADDQ     R10, DX
	ADDQ     R9, BX
	SUBQ     R9, CX
	JGT      loop
	ADDQ     CX, BX
	MOVQ     BX, done+48(FP)
	VZEROUPPER
	RET

stop:
	KMOVB  K2, AX
	TZCNTL AX, AX
	ADDQ   AX, BX
	MOVQ   BX, done+48(FP)
	VZEROUPPER
	RET

few:
	FIRST_LANES(CX, K1)
	JMP step

fractions:
	TESTQ     R13, R13
	JZ        converted
	VCVTQQ2PD Z0, Z0
	VCVTQQ2PD Z2, Z2
	DIVIDE(Z0, DIVISOR, PER_DIVISOR, Z1)
	DIVIDE(Z2, DIVISOR, PER_DIVISOR, Z1)
	JMP       converted

// func strideAVX512(out *int64, n int, from *int64, every int, l *line, divisor float64)
TEXT ·strideAVX512(SB), NOSPLIT, $0-48
	MOVQ out+0(FP), DI
	MOVQ n+8(FP), CX
	MOVQ from+16(FP), SI
	MOVQ every+24(FP), R8
	MOVQ l+32(FP), BX
	MOVQ divisor+40(FP), R13
	STRIDER
	DIVIDER

	// An item is negated by inverting its bits, by Z3, and adding 1, to the start.
	VPSRAQ.BCST  $63, line_sign(BX), Z3
	VPMOVZXBQ    lanes<>(SB), Z4
	VPMULLQ.BCST line_step(BX), Z4, Z4
	VPADDQ.BCST  line_start(BX), Z4, Z4
	VPSUBQ       Z3, Z4, Z4
	VPBROADCASTQ R9, Z5
	VPMULLQ.BCST line_step(BX), Z5, Z5

loop:
	CMPQ CX, R9
	JLT  few

step:
	VMOVDQU64 (SI), Z0
	VPERMT2Q  64(SI), PLACES, Z0
	VPXORQ    Z3, Z0, Z0
	VPADDQ    Z4, Z0, Z0
	TESTQ     R13, R13
	JZ        converted
	VCVTQQ2PD Z0, Z0
	TESTQ     R14, R14
	JZ        converted
	DIVIDE(Z0, DIVISOR, PER_DIVISOR, Z1)

converted:
	VMOVDQU64 Z0, K1, (DI)
	VPADDQ    Z5, Z4, Z4
	ADDQ      R10, SI
	LEAQ      (DI)(R9*8), DI
	SUBQ      R9, CX
	JGT       loop
	VZEROUPPER
	RET

few:
	FIRST_LANES(CX, K1)
	JMP step

// func chooseAVX512(c *crossing, lead int64)
TEXT ·chooseAVX512(SB), NOSPLIT, $0-16
	MOVQ         c+0(FP), BX
	MOVQ         crossing_aheads(BX), R8
	MOVQ         crossing_bridges(BX), R9
	MOVQ         crossing_ranks(BX), R10
	MOVQ         crossing_behinds(BX), R11
	MOVQ         crossing_integers(BX), R12
	MOVQ         (crossing_behinds+8)(BX), CX
	VPBROADCASTQ lead+8(FP), Z4
	CONSTANT($1, Z5)
	VPXORQ       Z6, Z6, Z6
	XORQ         DX, DX

loop:
	VMOVDQU64 (R11)(DX*8), Z0
	VPCMPQ    NOT_BELOW, Z4, Z0, K1 // the sample ahead is the first
	VPSUBQ    Z0, Z6, Z0
	VMOVDQU64 (R8)(DX*8), K1, Z0
	VMOVDQU64 Z0, (R8)(DX*8)
	VMOVDQU64 (R12)(DX*8), Z1
	VPADDQ    (R9)(DX*8), Z1, K1, Z1
	VMOVDQU64 Z1, (R9)(DX*8)
	VMOVDQU64 (R10)(DX*8), Z2
	VPADDQ    Z5, Z2, K1, Z2
	VMOVDQU64 Z2, (R10)(DX*8)
	ADDQ      $8, DX
	CMPQ      DX, CX
	JLT       loop
	VZEROUPPER
	RET

DATA wideLanes<>+0(SB)/8, $0x0706050403020100
DATA wideLanes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL wideLanes<>(SB), RODATA|NOPTR, $16

#define CONSTANT32(value, reg) MOVL value, AX; VPBROADCASTD AX, reg

// GATHER leaves the next items in Z0, with their base and sign.
#define GATHER \
	VMOVDQU32  (SI), Z0           \
	VPERMT2B   64(SI), Z1, Z0     \
	VPSRLVD    Z2, Z0, Z0         \
	VPTERNLOGD $0x9a, Z4, Z3, Z0  \
	VPADDD     Z5, Z0, Z0

// func addEveryAVX512(p *packed, out *int32, n, from, every, atOnce int, base, sign int32)
TEXT ·addEveryAVX512(SB), NOSPLIT, $0-56
	MOVQ  p+0(FP), BX
	MOVQ  out+8(FP), DI
	MOVQ  n+16(FP), CX
	MOVQ  atOnce+40(FP), R9
	MOVQ  packed_width(BX), R8
	MOVQ  from+24(FP), SI
	IMULQ R8, SI
	MOVQ  every+32(FP), DX
	IMULQ R8, DX

	// Z1 is the shuffle, Z2 the shift and Z3 the mask, inverted: see UNPACKER. A lane's first bit is below 2^16.
	VPMOVZXBD    wideLanes<>(SB), Z1
	VPBROADCASTD DX, Z0
	VPMULLW      Z0, Z1, Z1
	MOVL         SI, AX
	ANDL         $7, AX
	VPBROADCASTD AX, Z0
	VPADDD       Z0, Z1, Z1
	CONSTANT32($7, Z2)
	VPANDD       Z1, Z2, Z2
	VPSRLD       $3, Z1, Z1
	VPMULLD.BCST eachByte<>(SB), Z1, Z1
	VPADDD.BCST  lanes<>(SB), Z1, Z1
	MOVL         $-1, AX
	SHLXL        R8, AX, AX
	VPBROADCASTD AX, Z3
	SHRQ         $3, SI
	ADDQ         packed_bytes(BX), SI
	IMULQ        R9, DX
	SHRQ         $3, DX

	// An item is negated by inverting its bits, by Z4, and adding 1, to the base.
	MOVL         sign+52(FP), AX
	MOVL         base+48(FP), R8
	SARL         $31, AX
	SUBL         AX, R8
	VPBROADCASTD AX, Z4
	VPBROADCASTD R8, Z5
	CMPQ         R9, $16
	JNE          eight

sixteen:
	GATHER
	VPADDD    (DI), Z0, Z0
	CMPQ      CX, $16
	JLE       last
	VMOVDQU32 Z0, (DI)
	ADDQ      DX, SI
	ADDQ      $64, DI
	SUBQ      $16, CX
	JMP       sixteen

eight:
	GATHER
	VPADDD  (DI), Y0, Y0
	CMPQ    CX, $8
	JLE     last
	VMOVDQU Y0, (DI)
	ADDQ    DX, SI
	ADDQ    $32, DI
	SUBQ    $8, CX
	JMP     eight

last:
	MOVL      $-1, AX
	BZHIL     CX, AX, AX
	KMOVW     AX, K1
	VMOVDQU32 Z0, K1, (DI)
	VZEROUPPER
	RET
