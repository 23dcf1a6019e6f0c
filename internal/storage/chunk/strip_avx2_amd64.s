//go:build !purego

// These serve a strip, eight items of 32 bits at once. strip_amd64.go says what each does.

#include "go_asm.h"
#include "textflag.h"
#include "frame_amd64.h"

// Each of a plane's first four bytes, eight times.
DATA spread<>+0(SB)/8, $0x0000000000000000
DATA spread<>+8(SB)/8, $0x0101010101010101
DATA spread<>+16(SB)/8, $0x0202020202020202
DATA spread<>+24(SB)/8, $0x0303030303030303
GLOBL spread<>(SB), RODATA|NOPTR, $32

#define CONSTANT(value, x, y) MOVQ value, AX; VMOVQ AX, x; VPBROADCASTQ x, y

#define LOW_HALF Y8
#define HIGH_HALF Y9
#define EACH_BIT Y10
#define SEVEN Y11
#define NEXT Y12 // the first item of the next eight, in each lane
#define BIASES Y13

#define EACH_GROUP(do) do(0); do(1); do(2); do(3); do(4); do(5); do(6); do(7)

// A frame's differences gather at DI, from a byte of each on the stack.
#define SET_BYTE(group) VPMOVZXBD (8*group)(SP), Y0; VMOVDQU Y0, (32*group)(DI)
#define WITH_BYTE(group) VMOVDQU (32*group)(DI), Y1; VPSLLD $8, Y1, Y1; VPMOVZXBD (8*group)(SP), Y0; VPOR Y1, Y0, Y0
#define ADD_BYTE(group) WITH_BYTE(group); VMOVDQU Y0, (32*group)(DI)

// RUNNING_TOTAL leaves that of Y0 in Y1.
#define RUNNING_TOTAL \
	VPSLLDQ    $4, Y0, Y1        \
	VPADDD     Y0, Y1, Y1        \
	VPSLLDQ    $8, Y1, Y2        \
	VPADDD     Y2, Y1, Y1        \
	VPSHUFD    $0xff, Y1, Y2     \
	VPERM2I128 $0x08, Y2, Y2, Y2 \
	VPADDD     Y2, Y1, Y1

// ADD_UP stores the eight items whose differences are in Y0.
#define ADD_UP(group) \
	RUNNING_TOTAL                \
	VPSUBD     Y0, Y1, Y0        \
	VPADDD     NEXT, Y0, Y0      \
	VMOVDQU    Y0, (32*group)(DI) \
	VPERMD     Y1, SEVEN, Y1     \
	VPADDD     Y1, NEXT, NEXT

#define FINISH_WIDE(group) WITH_BYTE(group); VPSUBD BIASES, Y0, Y0; ADD_UP(group)
#define FINISH(group) VPMOVZXBD (8*group)(SP), Y0; VPSUBD BIASES, Y0, Y0; ADD_UP(group)
#define REPEAT(group) VMOVDQU NEXT, (32*group)(DI)

// PLANE doubles 32 bytes, and adds to each its bit of the plane in Y2.
#define PLANE(half, bytes) VPSHUFB half, Y2, Y3; VPAND EACH_BIT, Y3, Y3; VPCMPEQB EACH_BIT, Y3, Y3; VPADDB bytes, bytes, bytes; VPSUBB Y3, bytes, bytes

// func readOffsetsAVX2(r *run, frame int, out *int32, frames int) (ok bool)
//
// It takes the planes from the highest down. R9 is how many the frame has, and R10 how many are left.
TEXT ·readOffsetsAVX2(SB), NOSPLIT, $64-33
	MOVQ    r+0(FP), BX
	MOVQ    frame+8(FP), R8
	MOVQ    out+16(FP), DI
	MOVQ    frames+24(FP), CX
	VMOVDQU spread<>(SB), LOW_HALF
	CONSTANT($0x0404040404040404, X9, HIGH_HALF)
	VPADDB  LOW_HALF, HIGH_HALF, HIGH_HALF
	CONSTANT($0x8040201008040201, X10, EACH_BIT)
	CONSTANT($0x0000000700000007, X11, SEVEN)

frame:
	FRAME
	VMOVD        R11, X12
	VPBROADCASTD X12, NEXT
	TESTQ        R10, R10
	JZ           constant
	CMPQ         R10, $const_maxOffsetPlanes
	JGT          done
	BIAS
	ANDQ         (run_values+column_signed)(BX), R12
	VMOVD        R12, X13
	VPBROADCASTD X13, BIASES
	MOVQ         R10, R9

bytes:
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

plane:
	DECQ         R10
	VPBROADCASTQ (SI)(R10*8), Y2
	PLANE(LOW_HALF, Y0)
	PLANE(HIGH_HALF, Y1)
	TESTQ        $7, R10
	JNZ          plane
	VMOVDQU      Y0, (SP)
	VMOVDQU      Y1, 32(SP)
	TESTQ        R10, R10
	JNZ          higher
	CMPQ         R9, $8
	JGT          wide
	EACH_GROUP(FINISH)

next:
	INCQ R8
	ADDQ $(4*const_frameLen), DI
	DECQ CX
	JNZ  frame

done:
	TESTQ CX, CX
	SETEQ ok+32(FP)
	VZEROUPPER
	RET

constant:
	EACH_GROUP(REPEAT)
	JMP next

wide:
	EACH_GROUP(FINISH_WIDE)
	JMP next

higher:
	LEAQ 8(R10), AX
	CMPQ R9, AX
	JGT  middle
	EACH_GROUP(SET_BYTE)
	JMP  bytes

middle:
	EACH_GROUP(ADD_BYTE)
	JMP bytes

// func pickOffsetsAVX2(r *run, offsets *int32, shift int, slots *int32, vs *float64, n int)
TEXT ·pickOffsetsAVX2(SB), NOSPLIT, $0-48
	MOVQ r+0(FP), BX
	MOVQ offsets+8(FP), SI
	MOVQ shift+16(FP), AX
	MOVQ slots+24(FP), R8
	MOVQ vs+32(FP), DI
	MOVQ n+40(FP), CX
	LEAQ (SI)(AX*4), SI

	VPBROADCASTD -4(R8)(CX*4), Y8                      // the last slot
	VCVTSI2SDQ   (run_values+column_base)(BX), X8, X9
	VBROADCASTSD X9, Y9
	VBROADCASTSD run_divisor(BX), Y10
	MOVQ         $0x3ff0000000000000, R13
	XORQ         run_divisor(BX), R13                  // 0 for whole numbers

loop:
	// Eight slots that are among sixteen are shuffled out of those. The list's last vector may end with anything.
	VPMINUD      (R8), Y8, Y0
	MOVL         (R8), AX
	MOVL         28(R8), DX
	SUBL         AX, DX
	CMPL         DX, $16
	JCC          far
	CMPQ         CX, $8
	JLT          far
	VPBROADCASTD X0, Y1
	VPSUBD       Y1, Y0, Y0
	VPERMD       (SI)(AX*4), Y0, Y2
	VPERMD       32(SI)(AX*4), Y0, Y1
	VPSLLD       $28, Y0, Y0
	VBLENDVPS    Y0, Y1, Y2, Y2

picked:
	VEXTRACTI128 $1, Y2, X1
	VCVTDQ2PD    X2, Y0
	VCVTDQ2PD    X1, Y1
	VADDPD       Y9, Y0, Y0
	VADDPD       Y9, Y1, Y1
	TESTQ        R13, R13
	JZ           store
	VDIVPD       Y10, Y0, Y0
	VDIVPD       Y10, Y1, Y1

store:
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, 32(DI)
	ADDQ    $32, R8
	ADDQ    $64, DI
	SUBQ    $8, CX
	JGT     loop
	VZEROUPPER
	RET

far:
	VPCMPEQD   Y1, Y1, Y1
	VPXOR      Y2, Y2, Y2
	VPGATHERDD Y1, (SI)(Y0*4), Y2
	JMP        picked

DATA eight<>+0(SB)/8, $0x0706050403020100
GLOBL eight<>(SB), RODATA|NOPTR, $8

#define SPREAD Y6
#define LAST_SLOT Y7
#define SLOT Y8
#define INTO Y9 // how far each edge is into its slot
#define INTERVAL Y10
#define WHOLE Y11 // slots in eight steps, and one more
#define MORE Y12 // the rest of those steps, less an interval
#define AFTER Y13
#define AFTER_MILLIS Y14

// LATENESS leaves that of the slots in Y0 in Y2.
#define LATENESS VPCMPEQD Y3, Y3, Y3; VPXOR Y2, Y2, Y2; VPGATHERDD Y3, (SI)(Y0*4), Y2

// func locateStripAVX2(p *strip, x, step, whole int64, after int, slots, ages *int32, n int)
TEXT ·locateStripAVX2(SB), NOSPLIT, $0-64
	MOVQ p+0(FP), BX
	MOVQ slots+40(FP), R8
	MOVQ ages+48(FP), DI
	MOVQ n+56(FP), CX
	MOVQ strip_late(BX), SI
	MOVQ strip_spread(BX), R10
	LEAQ x+8(FP), DX

	VPBROADCASTD strip_spread(BX), SPREAD
	VPBROADCASTD strip_n(BX), LAST_SLOT
	VPBROADCASTD strip_interval(BX), INTERVAL
	VPBROADCASTD 8(DX), Y0
	VPBROADCASTD 16(DX), WHOLE
	VPBROADCASTD 24(DX), AFTER
	VPMULLD      INTERVAL, AFTER, AFTER_MILLIS
	VPCMPEQD     Y1, Y1, Y1
	VPSUBD       Y1, WHOLE, WHOLE
	VPSLLD       $3, Y0, MORE
	VPMULLD      INTERVAL, WHOLE, Y1
	VPSUBD       Y1, MORE, MORE
	VPMOVZXBD    eight<>(SB), INTO
	VPMULLD      Y0, INTO, INTO
	VPBROADCASTD (DX), Y0
	VPADDD       Y0, INTO, INTO

	// The first eight edges are divided as floats: see locateStripAVX512.
	VCVTDQ2PD    X10, Y2
	VEXTRACTI128 $1, INTO, X1
	VCVTDQ2PD    X9, Y0
	VCVTDQ2PD    X1, Y1
	VDIVPD       Y2, Y0, Y0
	VDIVPD       Y2, Y1, Y1
	VCVTTPD2DQY  Y0, X0
	VCVTTPD2DQY  Y1, X1
	VINSERTI128  $1, X1, Y0, SLOT
	VPMULLD      INTERVAL, SLOT, Y0
	VPSUBD       Y0, INTO, INTO

loop:
	VPMINSD  LAST_SLOT, SLOT, Y0    // taken
	VPSUBD   AFTER_MILLIS, INTO, Y1 // age
	VPCMPGTD INTO, SPREAD, Y2
	VPTEST   Y2, Y2
	JNZ      near

settled:
	VPADDD AFTER, Y0, Y0
	TESTQ  R10, R10
	JZ     store
	LATENESS
	VPSUBD Y2, Y1, Y1

store:
	VMOVDQU Y0, (R8)
	VMOVDQU Y1, (DI)
	VPADDD  MORE, INTO, INTO
	VPSRAD  $31, INTO, Y0    // -1 if the remainders do not add up to a slot
	VPADDD  WHOLE, SLOT, SLOT
	VPADDD  Y0, SLOT, SLOT
	VPAND   INTERVAL, Y0, Y0
	VPADDD  Y0, INTO, INTO
	ADDQ    $32, R8
	ADDQ    $32, DI
	SUBQ    $8, CX
	JGT     loop
	VZEROUPPER
	RET

near:
	// Some edge may be before the scrape of its slot.
	LATENESS
	VPCMPGTD INTO, Y2, Y2
	VPADDD   Y2, Y0, Y0
	VPAND    INTERVAL, Y2, Y2
	VPADDD   Y2, Y1, Y1
	JMP      settled

// func pickDenseAVX2(r *run, offsets *int32, every int, vs *float64, n int)
TEXT ·pickDenseAVX2(SB), NOSPLIT, $0-40
	MOVQ         r+0(FP), BX
	MOVQ         offsets+8(FP), SI
	MOVQ         vs+24(FP), DI
	MOVQ         n+32(FP), CX
	VPXOR        X9, X9, X9
	VCVTSI2SDQ   (run_values+column_base)(BX), X9, X9
	VBROADCASTSD X9, Y9
	VBROADCASTSD run_divisor(BX), Y10
	MOVQ         $0x3ff0000000000000, R13
	XORQ         run_divisor(BX), R13     // 0 for whole numbers
	XORQ         AX, AX
	CMPQ         every+16(FP), $1
	JNE          second

#define STORE_EIGHT(loop) \
	VADDPD  Y9, Y0, Y0       \
	VADDPD  Y9, Y1, Y1       \
	TESTQ   R13, R13         \
	JZ      3(PC)            \
	VDIVPD  Y10, Y0, Y0      \
	VDIVPD  Y10, Y1, Y1      \
	VMOVUPD Y0, (DI)(AX*8)   \
	VMOVUPD Y1, 32(DI)(AX*8) \
	ADDQ    $8, AX           \
	CMPQ    AX, CX           \
	JLT     loop

all:
	VCVTDQ2PD (SI)(AX*4), Y0
	VCVTDQ2PD 16(SI)(AX*4), Y1
	STORE_EIGHT(all)
	VZEROUPPER
	RET

second:
	VMOVDQU   (SI)(AX*8), X0
	VMOVDQU   32(SI)(AX*8), X1
	VSHUFPS   $0x88, 16(SI)(AX*8), X0, X0
	VSHUFPS   $0x88, 48(SI)(AX*8), X1, X1
	VCVTDQ2PD X0, Y0
	VCVTDQ2PD X1, Y1
	STORE_EIGHT(second)
	VZEROUPPER
	RET

// func fillRampAVX2(out *int32, n int, start, step int32)
TEXT ·fillRampAVX2(SB), NOSPLIT, $0-24
	MOVQ         out+0(FP), DI
	MOVQ         n+8(FP), CX
	LEAQ         start+16(FP), AX
	VPBROADCASTD (AX), Y0
	VPBROADCASTD 4(AX), Y1
	VPMOVZXBD    eight<>(SB), Y2
	VPMULLD      Y1, Y2, Y2
	VPADDD       Y2, Y0, Y0
	VPSLLD       $3, Y1, Y1

loop:
	VMOVDQU Y0, (DI)
	VPADDD  Y1, Y0, Y0
	ADDQ    $32, DI
	SUBQ    $8, CX
	JGT     loop
	VZEROUPPER
	RET

// func widenAVX2(slots *int32, shift int, out *int64, n int)
TEXT ·widenAVX2(SB), NOSPLIT, $0-32
	MOVQ         slots+0(FP), SI
	MOVQ         out+16(FP), DI
	MOVQ         n+24(FP), CX
	LEAQ         shift+8(FP), AX
	VPBROADCASTD (AX), Y2
	VPBROADCASTD -4(SI)(CX*4), Y3 // the last slot

loop:
	VPMINUD      (SI), Y3, Y0
	VPADDD       Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPMOVZXDQ    X0, Y0
	VPMOVZXDQ    X1, Y1
	VMOVDQU      Y0, (DI)
	VMOVDQU      Y1, 32(DI)
	ADDQ         $32, SI
	ADDQ         $64, DI
	SUBQ         $8, CX
	JGT          loop
	VZEROUPPER
	RET
